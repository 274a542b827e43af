# Half a terabyte on real machines

## The questions

One machine has too little memory for the first, and its namespaces share one kernel, one clock and one set of cores, which leaves the others open.

1. Does a rack hold 512 GiB of checked data that does not compress, through the loss of a blade's host and then the switch's?
2. Do rebuilds grow with their sources, now that they go from blade to blade?
3. Do flaps, loss, one-way cuts and real delays kill anything sound, under checked load?
4. Does a checked Redis move between real hosts, and with what pause?

**The smallest cluster.** A machine has at most 8 cores and 31 GiB, of which a blade can use 26. Two copies of 512 GiB then need 40, and one more to lose; we take 43, with two for the switches and four for the programs.
The other questions get two small racks beside it, of 8 and 14 machines, and each is given up when it has answered.

**The time, by arithmetic.** The switch's tunnel [carried 747 MB/s](where-a-racks-time-goes.md), and sends each written page twice. So the fill takes at least 25 minutes, and the check 12. At the rates of [the run with 44 GiB](one-rack-on-nine-machines.md) they take 39 and 28.

## The answers

It ran once, at e32e5490, on virtual machines joined by tunnels with a round trip of 3 ms. The topologies' `round_trip` was 10 ms. The tunnels use the machines' cores, and the hypervisor took up to 4.6 of a switch's 8, so **speeds here say little about a real network**.

| Question | Answer |
| --- | --- |
| 512 GiB through two losses | **Not fully shown.** The rack held 524 GiB through both. One of its 44 programs was ended, and 39 had read back all of their **465 GiB** when our time ran out. No answer was wrong. |
| Do rebuilds grow? | **No.** 0.11 to 0.27 GiB/s, from 1 to 8 sources. |
| Do bad links kill anything sound? | No blade or task, in 2,426 faults, and no answer was wrong. But a sound switch was replaced four times, and the longest stall was 5.0 s. |
| Does Redis move? | Yes, 26 times of 26. The pause was 0.2 to 0.7 s with 2 GiB and 1.0 to 2.5 s with 32, against targets of 0.3 and 0.5. |

It cost **792 core-hours**, on up to 78 machines, of which the large rack took nine tenths.

## 524 GiB

```sh
testing/hosts/check-machines.py play --dir DIR --programs 11 --mib 12200 --local-mib 256    # on each of four machines
```

The rack had four pipelines and a `blade_size` of 36 GiB. It ended with 50 memory hosts of two blades each, for [a reason below](#what-went-wrong).

| Step | Result |
| --- | --- |
| Filling | 52 minutes. The switch sent 240 to 515 MB/s, with its tunnel using a whole core. 514 GiB was remote at the first loss, and the blades used 1.0 TiB. |
| The fullest memory host is destroyed, while the last programs still fill | Both of its blades were declared dead about a second later. No task failed for it. On the one host whose record we read, the longest touch took 139 ms, as before it. |
| The rebuild, under load | 25.8 GiB in 184 groups took **231 s**, which is 0.11 GiB/s. That includes a refill that had just begun. |
| Three minutes after the loss | **One program was ended** for a short host. The other 43 held 512.3 GiB, of which 508 was remote. |
| The host of the active switch and a controller replica is destroyed, 7 s before the rebuild's end | No task failed, and the rebuild went on. The four hosts' longest touches took **435 to 464 ms**. |
| Every page is checked | After 40 minutes, 39 programs had found every page right, which is **464.6 GiB**. The other four were still checking, with no wrong page so far, when the machines had to be given up. |

We also drained the active switch seven times, and replaced both switches' machines with empty ones, in search of a quicker tunnel. None of that cost a task. One switch on a starved machine was replaced again within a second. The copies were not scrubbed.

### What went wrong

- **A program that did not grow was ended.** It had been full for over 90 s, and only rewrote its pages. One memory host had been short for three minutes, with some 3 GiB still available by our estimate, while the others had hundreds. Our guess, from the code:
  a rewritten page gets a new slot whenever its stripe has a late write, which on a full link is often. The allocator does not know which stripes lie on short blades. After a refusal the pager discards its last stale slots, which may lie on other blades
  and so renew no share there, and it never tries that write in another stripe. We did not reproduce it. It is open.
- **On a full link, every private region was two to three times what it used.** Writes that are 20 ms late count as a stalled stripe, and the region then grew until half was free. The programs would have asked for 2.7 TiB of the blades' 1.5, and the
  quick ones would have left the slow ones none. We saw it coming, and added a second blade to every host, and seven hosts. 2692a979 has since bounded that growth; it was not run here.
- **That cure had a cost of its own.** A new blade is refilled from the fullest ones, whatever its host holds, so some hosts soon had twice the others' data. We held the refills up with a slow copy, and drained eight blades. Hosts still ended with 11 to 27 GiB.
  So this rack needed an operator, and the short host above is partly our doing. With the default `blade_size` and one blade to a host, the rack of 14 machines took 40 GiB unaided, with 6.1 to 9.4 GiB on each host.
- **Reads that queue are asked for twice, which halves a full link.** With all 43 programs checking, the switch received 314 MB/s and the programs got 119. A read goes to the second replica after 20 to 30 ms, also when the queue is the switch's own.
  With 12 programs at a time it received 275 and they got 260, so we stopped and continued them in turns.
- **Wrong guess: that the check would take 12 to 28 minutes.** The tunnel's limit is on packets in and out together, and a read crosses it both ways. At 250 MB/s, 512 GiB needs 37 minutes, and we had lost five before we found the turns.
- **The switch's polling gained nothing.** Confined to one core, it carried 240 MB/s, as it had with 3.4 busy.

## Rebuilds

`rebuilds`, with ten memory hosts of four cores, beside 1,000 checked requests a second. Each rebuild was scrubbed and read back.

| GiB/s, in the order run | 1 source | 2 | 4 | 8 |
| --- | --- | --- | --- | --- |
| Two pipelines, 4 GiB | 0.27, 0.18 | 0.21, 0.11 | 0.21, 0.19 | 0.13, 0.27 |
| Eight pipelines on four cores, 2 GiB | 0.14, 0.23 | 0.15 | 0.14 | 0.25 |

The pages did go from blade to blade: the switch sent only the tenants' 6 MB/s. The tenants' p99 was 10 to 58 ms, and was highest in the slowest runs, so the machines' other work explains the spread.
No link was full, since one source alone reached 300 MB/s. A ninth run of the first row failed in the script, which did not wait for a blade that was held out.

**The likely cause, from the code.** A copy's window grows only while its chunks take at most 0.5 ms more than its quickest ever. Tunnels jitter by more, so it stays at its floor of 256 KiB. Each pipeline runs four copies, and eight such windows in 8 ms are 0.25 GiB/s.
Against that, eight pipelines should have doubled the rate and did not, though their switch was short of cores. We did not measure the windows. Between [namespaces](../decisions/copies-between-blades.md#gain) the rate does grow.

## Bad links

Eight machines ran `soak` for 75 minutes: `bench pages` deep, thin and through NBD, which filled the switch's link, beside `chaos --no-faults`. All 139 runs passed, with 125 M checked page operations. `chaos` found nothing to check for promises 6 and 9.

| Faults, one at a time | Minutes | Number | Deaths | Longest stall |
| --- | --- | --- | --- | --- |
| `disturb`, seeds 1 and 2, on any host: cuts of 0.02 to 0.66 s both ways or one way, up to six in a row, and the loss of one packet in 20 to 200 | 47 | 2,348 | 15 takeovers, and no blade | 5.0 s |
| In the tunnels, on any host: delays of 5 to 100 ms with jitter, round trips of 20 ms, 2% loss with reordering, or 100 Mbit/s | 9 | 38 | None. Delayed and narrowed blades were judged slow at least six times. | 0.84 s |
| In the tunnels, on a blade's or a switch's host: cuts of 1.5 to 4 s, both ways or one way | 10 | 40 | 24 switches, and the blades of 11 hosts. Each was on the host that was cut. | 4.2 s |

- **In four of the 15 takeovers it was the standby's host that flapped.** In the two whose logs we read, the standby asked to be promoted during the cut, and the controller granted it within 0.2 s of the link's return, although the active switch was sound. It is open.
- **Short cuts stalled a load for over 1.5 s in 5 of 24 rounds,** and once for 5.0 s, against a target of 1.5. The cause is unknown. Their worst second of stolen time was like that of a quiet round.
- The two stalls of 4 s fit [the rule for a suspected congestion](../../docs/failures.md#a-full-network), which waits four times `silence` for a silent blade. Each came within 20 s of a takeover.

## Moves

`move`, between two machines of four cores with the same processor, with CRIU's cache in a tmpfs. The client checks every answer, and runs on one of the two.

| Redis | The pause of each move, ms | The client's longest wait, s | Afterwards |
| --- | --- | --- | --- |
| 2 GiB in 48,000 keys, 256 MiB local | 713, 276, 492, 352, 465, 291, 491, 196, 423, 281 | 0.57 to 0.97 | Every key was right. |
| 32 GiB in 286,000 keys, 1 GiB local | 2,508, 969, 1,207, 1,010, 1,498, 1,446 | 1.7 to 2.8 | No answer was wrong. We ended the last check, which would have taken over an hour. |
| 2 GiB in 537,000 keys, with the switch of eight pipelines | 3,471, 502, 648, 411, 448, 215, 592, 292, 393, 325 | 3.3 to 9.5 | The last check ran out of time, and that script had not printed its wrong answers. |

The values compress. The first move is the slowest each time, probably because CRIU probes the new host's kernel.

**A moved service starts with nothing local, and each miss here takes 6 ms.** In the last row, Redis made some 900 misses in turn before it answered. Its table had just passed 2¹⁹ keys, so we take it that it was rehashing: between moves, too, answers took over a second.

## 24 racks on one machine

`testing/bench/scale.py fleet --racks 24` passed at the same commit, on 32 cores whose load average from other work was about 100. So its times are loose.
`up` took 12.5 s and `status` 0.17 s. After a blade's death in every rack and a replica's, all was mirrored again in 3.3 s, and read back right. Idle, the 1,397 parts used 8.2 cores, against [6.4 before](fleet-on-one-machine.md).
