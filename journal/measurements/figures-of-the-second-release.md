# Figures of the second release

This is the performance page as commit 6ad22e0 published it. Its commands are those of that commit.
[Performance](../../docs/performance.md) has the current figures.

Unless a section says otherwise, figures are measured at commit 0eb7bde on an otherwise idle 32-core AMD EPYC virtual machine
(family 26, Linux 7.3), with a release build, default settings and two replicas. The rack is
`fatewire up --processors 32 --memory 16 --storage 8`, whose pages travel on Unix sockets. Figures for `--links shared` are marked
*shared memory*. Ranges cover every run taken. Peers ran on the same machine within minutes, and `baseline` is commit 5c6937e.
Only one figure is extrapolated, and it says so.

The machine's speed varies with its host's other work: the same bare relay has done from 6.6 to 11.7 M operations a second. Figures
marked *contended* come from a spell in which the host took away up to 45% of the cores' time.
The host also takes back memory that is free, which shows in fills, rebuilds and the longest stalls.

## Unmodified programs

Time over native time, with a share of the native peak of anonymous memory kept local, and every answer checked. Fatewire's runs
are `fatewire run --local SIZE -- COMMAND`. Swap is a file on the local disk behind a memory cgroup. **zswap's pool is not charged
to that cgroup**, so it has more memory than the others; Fatewire's compressed cache is inside its cap.

This table is from a slower 32-core machine (family 25, Linux 6.18), at commit 8488f0d, which differs only in how a volume restarts. Fatewire and `baseline` alternated three times, and their
cells are the median and the range. Swap and zswap ran once.

| Program, with its native time and peak | Local | Fatewire | Swap | zswap | `baseline` |
| --- | --- | --- | --- | --- | --- |
| Redis: load 1 GiB of random 1 KiB values, then 500,000 skewed requests. 6.3 s, 1,372 MiB | 100% | 1.06 (1.03–1.12) | | | 1.27 (1.20–1.29) |
| | 75% | 1.85 (1.73–1.99) | 2.17 | 1.68 | 3.55 (3.31–4.00) |
| | 50% | 2.27 (2.23–2.85) | 3.61 | 1.87 | 5.42 (4.96–5.50) |
| | 25% | 3.02 (2.99–3.75) | 4.95 | 2.27 | 7.50 (6.33–8.36) |
| `make -j8` of eight units with g++ `-O2`. 5.2 s, 1,488 MiB | 100% | 1.14 (1.08–1.17) | | | 1.14 (0.98–1.17) |
| | 75% | 1.26 (1.19–1.27) | 1.24 | 1.15 | 1.50 (1.32–1.50) |
| | 50% | 1.40 (1.34–1.66) | 2.26 | 1.68 | 2.26 (1.85–2.35) |
| | 25% | 2.83 (2.59–3.24) | 6.32 | Failed | 7.13 (4.76–7.49) |
| DuckDB: join 8 M and 32 M rows eight times on 4 threads. 7.1 s, 1,778 MiB | 100% | 1.60 (1.47–1.67) | | | 1.64 (1.26–1.79) |
| | 75% | 1.65 (1.65–1.88) | 2.13 | 1.54 | 1.96 (1.81–2.24) |
| | 50% | 3.37 (3.07–3.77) | 5.04 | Killed | 5.02 (2.81–6.10) |

The geometric means of Fatewire's medians are 1.25 at 100%, 1.57 at 75% and 2.20 at 50%. At 25%, DuckDB's largest hash table does
not fit and is probed at random. That was last run at commit b773357, on a busy machine: it gave the right answer after 60 times
its native time, and swap and zswap killed it.

### Other programs

These do little but touch memory, so every system is far slower on them. Each ran once, on ten cores, three at a time. All but
rustc were used to find the pager's worst cases at 100%, at twice this size.

```sh
testing/bench/bench-tenants.py slowdown --lanes 3 --scale 0.5 --limit 25 --other BASELINE --swap --zswap --peer-percents 50 25 \
    --jobs memcached rustc java go sqlite python sort
```

| Program | 100% | 75% | 50% | 25% | Swap, 50% · 25% | zswap | `baseline` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| memcached, random values. 1.2 s, 393 MiB | 2.10 | 3.77 | 8.21 | 14.7 | 13.7 · over 25 | 9.95 · killed | 20.6 · over 25 |
| rustc. 2.8 s, 970 MiB | 1.55 | 1.66 | 3.79 | 6.48 | 5.58 · 12.9 | 3.28 · 5.92 | 8.52 · 17.0 |
| Java. 1.2 s, 433 MiB | 1.71 | 3.69 | 8.57 | 21.8 | over 25 · over 25 | over 25 · killed | 15.3 · over 25 |
| Go. 0.8 s, 350 MiB | 2.73 | 5.77 | 10.4 | 15.5 | killed · over 25 | 9.42 · killed | over 25 · over 25 |
| SQLite. 1.9 s, 119 MiB | 1.61 | 1.95 | 2.48 | 2.52 | 9.62 · 10.3 | 5.72 · 5.08 | 2.59 · 3.36 |
| Python. 0.5 s, 229 MiB | 2.51 | 5.54 | 8.33 | 9.06 | over 25 · over 25 | 8.46 · 11.0 | 14.9 · 17.8 |
| `sort` of random lines. 1.3 s, 147 MiB | 1.40 | 3.19 | 5.63 | 10.6 | 15.9 · killed | killed · killed | 12.2 · over 25 |

Sampled together with the whole of its pager, each program's local memory peaked 3 to 55 MiB above its cap.

**32 tenants at once**, four each of eight programs at 50% (`crowd --scale 0.25 --percents 50 --limit 20`, once), leave no core
free for the rack. Natively they take 2.1 s in all.

| System | Finished in 20 times that | Geometric mean of their slowdowns | Time for all, over native |
| --- | --- | --- | --- |
| Fatewire | 32 | 12.9 | 13.0 |
| `baseline` | 32 | 13.7 | 11.4 |
| zswap | 25 | 11.3 | |
| Swap | 0 | | |

**A cache at a fixed load** (`cache --scale 0.5 --percents 50 25 --seconds 3`, once): Redis with 252 MiB, offered 10,000 requests a
second. Each cell is the p99, in milliseconds from when a request was due. Natively it was 0.7.

| Local | Fatewire | Swap | zswap | `baseline` |
| --- | --- | --- | --- | --- |
| 50% | 3.2 | 167 | 3.9 | 124 |
| 25% | 3.3 | 9.2 | 6.1 | 684 |

### What the pager costs

`testing/bench/bench-tenants.py costs --seconds 12`. The faults are on pages that do not compress.

| What | Under `run` | Natively |
| --- | --- | --- |
| One remote fault on an idle rack, p50 · p99 | 55 · 264 µs | |
| The same with the rack at 2 M operations a second | 115 · 911 µs | |
| A scan of remote memory, idle · at that load | 1,339 · 150 MiB/s | |
| `mmap` and `munmap`, in a loop · after a pause | 103 · 531 µs | 7 · 58 µs |
| Starting a thread · a program | 0.32 · 6.2 ms | 0.13 · 1.5 ms |
| `fatewire run -- true` | 18 ms (16 to 22) | |
| The pager's memory with its cache, for 64 MiB · 1 GiB, a quarter local | 3.1 · 36 MiB | |

## Page operations

`fatewire bench pages --seconds 3`: 8 GiB, 128 requests in flight on each of 32 clients, and every byte of every read checked.
No run had a wrong read or an error. Rows with a range are three runs, alternating with `baseline` and the relay. Rows marked † have
`--size 2GiB`.

| Options | Operations a second | p50 | p99 |
| --- | --- | --- | --- |
| None: 70% reads, Zipf 0.99 | 6.0 to 6.7 M | 0.5 to 0.6 ms | 1.3 to 1.5 ms |
| The same at `baseline`, over TCP | 4.9 to 5.3 M | 0.7 ms | 1.6 to 1.8 ms |
| A bare TCP relay of the same shape, with no logic and no checks | 6.6 to 7.9 M | 0.5 to 0.6 ms | 1.0 to 1.3 ms |
| Fatewire, shared memory | 9.0 to 9.3 M | 0.4 ms | 1.0 ms |
| `--depth 64` † | 6.5 M | 0.3 ms | 0.7 ms |
| `--uniform`: half writes | 5.3 M | 0.7 ms | 1.6 ms |
| The same, shared memory | 7.0 M | 0.5 ms | 1.4 ms |
| `--scattered` | 3.1 M | 1.0 ms | 6.2 ms |
| `--scattered` † | 3.2 to 3.6 M | 0.8 to 0.9 ms | 5.5 to 8.2 ms |
| The same at `baseline` | 1.3 to 1.6 M | 0.5 to 0.6 ms | 26 to 37 ms |
| Fatewire, shared memory | 3.5 to 4.3 M | 0.7 to 0.8 ms | 3.5 to 8.8 ms |
| `--scattered --depth 32` † | 2.2 M | 0.4 ms | 1.4 ms |
| `--rate 2000000` †, counted from when each was due | 2.0 M | 110 to 117 µs | 1.9 to 2.4 ms |
| `--clients 1 --depth 1 --size 64MiB` | 22,000 to 30,000 | 28 to 39 µs | 110 to 200 µs |
| The same, shared memory | 41,000 to 63,000 | 12 to 19 µs | 56 to 87 µs |

With `--neighbours 32`, quiet tasks saw a p99 of 2.2 ms beside the fixed rate. Beside the scattered peak, which fell to 2.6 M, they saw 5.5 ms.

`testing/bench/bench-faults.py balance` starts two tenants on one pipeline. When the rack parts them, a quiet one's p99 falls from
934 to 216 µs, and two busy ones go from 335,000 to 549,000 operations a second, at the median of three.

## Through NBD

`testing/bench/bench-nbd`: fio on 32 regions with 16 requests in flight on each; 4 KiB, 70% reads, Zipf 0.99. Contents are checked
after the timed run. `bench pages --nbd --size 2GiB` is a lighter client, and checks every read.

| Load | Operations a second | p50 | p99 |
| --- | --- | --- | --- |
| fio on Fatewire, twice (latencies of reads) | 1.69 to 1.71 M | 0.3 ms | 0.8 ms |
| fio on qemu's quorum driver over two nbdkit servers | 0.49 M | 1.0 ms | 2.1 ms |
| `bench pages --nbd --depth 16` | 3.5 M | 0.13 ms | 0.3 ms |
| `bench pages --nbd --rate 500000`, counted from when each was due | 0.5 M | 0.13 ms | 1.5 ms |
| The same at `--rate 1000000` | 1.0 M | 0.22 ms | 2.2 ms |

With fio, `baseline` is no slower: side by side at commit 97e3be6, it did 1.66 M against 1.60.

## Volumes

`testing/bench/bench-volumes`: fio through NBD to mirrored volumes on eight storage blades, which share one virtual disk. The
peer is qemu's quorum driver over two nbdkit file servers.

| Load | Fatewire | Peer | Ratio |
| --- | --- | --- | --- |
| Flushed 4 KiB writes a second, 64 in flight on 32 volumes | 28,800 | 9,400 | 3.1 |
| The same, 1 in flight | 2,610 | 711 | 3.7 |
| Sequential 1 MiB writes to one extent | 829 MiB/s | | |
| Sequential 1 MiB reads, checked | 798 MiB/s | | |

`cargo run --release -p fatewire-disk --example speed` measures the store alone.

## Stalls, rebuilds and false deaths

`testing/bench/bench-faults.py stalls --size 2GiB`: the longest that any request took, in milliseconds, in each of three runs at 2 M operations
a second, and in one at the peak (`--rate 0`). The first row is the floor. The host takes a core away for up to 8 ms of it, and once for 13.

| Fault | Killed | Paused for 2 s | Killed · paused at the peak |
| --- | --- | --- | --- |
| None | 25, 27, 30 | | 22 |
| A memory blade | 27, 30, 33 | 919, 990, 1,002 | 15 · 940 |
| The active switch | 39, 45, 46 | 1,036, 1,040, 1,049 | 40 · 1,040 |
| The controller's leader | 20, 27, 31 | 17, 27, 57 | 28 · 20 |

`testing/bench/bench-faults.py rebuild --size 8GiB` moved a blade's 1 GiB six times, at 0.60 to 0.92 GiB/s, under 2 M operations a second.
Tenants' p99 was 0.8 to 2.8 ms meanwhile, against 0.35 to 0.56 ms before.

`testing/bench/bench-faults.py busy --seconds 1800 --rate 100000 --size 1GiB --hogs 32` had no false death, wrong read or error. The machine
also ran the test suite, the simulator, `chaos`, the audit and a rack with 10,000 tasks, at a load average of up to 500. **The longest stall was
127 s**, probably in [the spell](../decisions/overload.md) in which other racks' clients stalled too.

## Notices and task starts

`fatewire bench fate` kills a memory blade that every task maps. A tenth of the tasks die only by taint, over three hops,
40,000 writes a second are in flight, and four bystanders in two tenants keep working. No run had a missed or an extra death,
a late acknowledgement or a wrong read. Each cell is the median and the worst, or the worst alone, in milliseconds.

| Options | Declaration to last notice | Kill to last notice | Kill to last exit | Bystanders' longest stall |
| --- | --- | --- | --- | --- |
| `--tasks 3000 --runs 100`, the first 80 | 15 · 33 | 30 · 52, with 1 over 50 | 739 · 829 | 17 · 73 |
| Contended: the last 20 | 30 · 68, with 4 over 50 | 58 · 136 | 819 · 1,326 | 82 · 1,019 |
| `--tasks 3000 --runs 7`, afterwards, partly beside a build and two audits | 22 · 37 | 38 · 55 | 778 · 870 | 23 · 48 |
| `--tasks 3000 --programs --runs 3` | 30 · 32 | 112 · 159 | 2,298 · 2,342 | 109 · 151 |
| Contended: the same | 44 · 70 | 121 · 164 | 2,321 · 2,615 | 413 · 991 |
| `--tasks 10000`, one run | 44 | 91 | 1,489 | 360 |
| Contended: the same | 56 | 131 | 1,609 | 514 |

The declaration is the moment at which the first replica rules. An acknowledgement counts as late from the leader's earlier stamp
on. A program's notice is timed when its processor blade hears that the signal was sent; it has been frozen since before the
declaration. Exits are spaced out on purpose, to keep cores free for the survivors.

In an hour of `fatewire chaos` at commit 8488f0d, as six runs beside the test suite and the simulator, the longest notice took 40 ms. Another
hour also had 32 spinners and the audit beside it, at a load average of up to 500, and **two of its six runs failed**: notices of 54 and 70 ms,
a pager that was killed for not answering, and a scrub that a failover cut short. [The journal](../decisions/overload.md) has what is known.

`fatewire bench tasks` starts 3,700 library tasks a second, with 64 under way at once. Each gets a mirrored private region,
writes, reads back and closes. Opening takes 3.6 ms at p50.

## A fleet on separate machines

Twenty-four racks of 32 processor, 16 memory and 8 storage blades, each on its own 8-core virtual machine, under five controller
replicas on 2-core machines of their own, at commit 8488f0d. The machines are joined by tunnels that use their cores, and their
speeds can differ by a factor of two. The topology has `round_trip = "10ms"` and `pipelines = 4`. Every run is counted.

| What | Result |
| --- | --- |
| `up` on every machine at once | 1.9 s on the slowest |
| `status --json` of all 1,397 parts | 0.1 to 0.3 s. It took 2.2 to 4.1 s once it also listed 180,000 tasks that had ended. |
| `bench pages --clients 4 --size 512MiB --seconds 3` in every rack at once, 16 times | 25.2 M operations a second in all, with a median p99 of 1.1 ms |
| The same in each rack while the others were idle, four times, in between | 25.3 M in all, so together they do over 99% of that |
| Each rack's mean rate together, over its mean alone | 0.93 to 1.09 |

No run had a wrong read or an error. Half came before the failures below and half after. Between the halves the rate fell from 27.2 to
23.1 M together and from 26.9 to 23.7 M alone, while the share of time that the machines' hosts took away rose from 1% to 7%. Three machines lost
27 to 51% in the second half, and the slowest run did 0.10 M with 57% stolen. The median of runs with next to none stolen also fell, by 5%, which is not explained.

`bench fate --tasks 200 --rate 5000 --at TIME` kills a memory blade in every rack at the same moment. None of 864 runs had a missed
or an extra death, a late acknowledgement or a wrong read, and only parts that were killed were declared dead. All rows but the first have a checked
`bench pages --clients 4 --size 64MiB --rate 100000` beside it in each rack. A replica is killed, or paused for 2 s, 5 to 25 ms
after the blades. Each time is the median and the worst, in milliseconds.

| Scene | Runs | Declaration to last notice | Runs over 50 ms | Kill to declaration | Kill to last notice | Bystanders' longest stall |
| --- | --- | --- | --- | --- | --- | --- |
| Every rack at once | 336 | 8 · 34 | 0 | 29 · 53 | 37 · 72 | 33 · 66 |
| Under load | 192 | 7 · 35 | 0 | 23 · 39 | 31 · 55 | 29 · 63 |
| A follower of the rack killed | 84 | 7 · 359 | 1 | 24 · 101 | 33 · 460 | 31 · 333 |
| A follower paused | 74 | 8 · 36 | 0 | 26 · 213 | 34 · 249 | 33 · 219 |
| With one replica dead | 96 | 9 · 20 | 0 | 27 · 54 | 36 · 64 | 33 · 65 |
| The rack's leader paused | 46 | 10 · 25 | 0 | 1,251 · 1,412 | 1,263 · 1,421 | 1,254 · 1,414 |
| The rack's leader killed | 36 | See below | | | 186 · 333 | 179 · 333 |

**One of the 828 runs that could be timed missed 50 ms, and took 359.** Its machine's host took away 59% of the cores' time around that kill,
the most in any run, and that is the likely cause. Four others took 34 to 36 ms, three of them on the same machine.
The load's own slowest request took 39 ms in the median run, 1.1 s in the run that missed, and at most 128 ms on the other 23 machines.

The hosts' clocks need not agree. The benchmark bounds each replica's by asking, and places the declaration as early as that allows:
here by at most 1.9 ms at the median, and 5.1 ms at worst. It waits for a paused leader to say when it ruled. A killed leader cannot, so its stamp
on the proposal stands in, and the time then includes the election: 24 of the 36 reported 167 to 274 ms, and the rest under 41.
`unwitnessed_ms` in the report is that share. A leader logs `ruled on a declaration`, though a kill can lose its last lines. The killed leader
had logged it in 5 of the 36 and its successor in another 5, and in those the last notice came within 10 ms of the line. None of the 24 has one.

A trial with two racks came first, and is not in the tables. Its nine timed runs took at most 18 ms, and one with the leader killed reported 54, of which 43 were unwitnessed.
[The journal](../decisions/notices-in-a-fleet.md) has the earlier runs, and what is left.

## A machine for every part

970 virtual machines, once, at the earlier commit 97e3be6: five controller replicas, 16 full racks and one of 35 blades, with each part on its own
machine. Blades have one core and replicas two. Switches have four in eight racks, and one in nine. The topology's settings are as above.
At this size a tunnel that has been unused for half a minute delays its next packet, by seconds if many wake at once.

In each rack one processor blade ran `chaos --no-faults --seconds 35`, and every other one
`bench pages --size 16MiB --rate 200 --depth 8 --seconds 30`. A memory blade in every rack and the replica that led nine racks were
killed together, and eight seconds later every active switch. All were started again five seconds after that.

| What | Result |
| --- | --- |
| `up --wait 60s` on every machine at once | 37 s on the slowest. For the first 30 s the replicas often could not hear each other. |
| `status --json` | 0.1 to 0.2 s at the end, and 0.7 to 5.6 s as the start ended |
| Checks | No wrong read or error from 515 clients, and no broken promise in 1.8 M recorded operations |
| False deaths | Three switches, during the start. Each rejoined by itself within four seconds. None afterwards. |
| A replica's most memory | 48 to 84 MiB, with about 1,000 descriptors |

Each cell below is the median and the worst over clients.

| Cores for a switch | Clients | A page operation at p50, across two tunnels and back | Longest stall | Rebuilding a blade's 82 to 146 MiB |
| --- | --- | --- | --- | --- |
| Four | 248 | 7 · 14 ms | 1.07 · 1.24 s | 1.8 to 3.1 s |
| One | 267 | 81 ms · 7.5 s | 1.7 · 8.6 s | 5.7 to 11.4 s |

This load fills a switch's only core, and 75 of those clients began to measure only after the first fault.

**The slow start and the stall of a second are not explained.** The switch's lease is 110 ms with this round trip, yet no client behind a
4-core switch stalled for less than 1.00 s. Both wake many unused tunnels, and both load five small replicas with every rack at once. This run
cannot tell those causes apart. [The journal](separate-machines.md#a-machine-for-every-part) has the evidence, and smaller runs.

## One rack at full size

`testing/bench/scale.py rack`, once, with every core also busy. It maps 6 TB in a full rack, writes a
page in every GiB, fills 15 GiB spread from end to end, adds 10,000 working tasks with a private region each, and reads everything back.

| What | Memory, over all parts of a kind |
| --- | --- |
| Each of 350 extents | 17 KiB in the active switch, 13 KiB in the standby, 7 KiB in five replicas and 30 KiB in blades. That includes the threads that start for the first ones. |
| Each lone page, in two copies | 13 KiB in blades |
| Each page of a run, in two copies | 8,227 bytes in blades, of which 35 are overhead |
| All that memory blades use beyond their pages, with 1.9 GiB on each | 0.60% |
| Each task | 4 KiB in the active switch, 4.6 KiB in its processor blade and 27 KiB in five replicas |
| The most that a switch took | 144 MiB for the active one, and 27 MiB for the standby |

`status` of the 10,000 tasks took 1.6 s. Extrapolated from the cost of a page, 6 TB written in full would take 12.05 TB of blades.

## A fleet on one machine

`testing/bench/scale.py fleet`: 24 racks of 32 processor, 16 memory and 8 storage blades under five controller replicas, which is
1,397 processes. Each rack maps 6 TB and has one page written in every GiB, and is then idle.

| Part | Threads | Descriptors | Memory | Idle cores, in all |
| --- | --- | --- | --- | --- |
| Processor blade | 3 | 17 | 1.5 MiB | 0.91 |
| Memory blade, with 2.7 MiB of pages | 8 | 28 | 6.5 MiB | 0.52 |
| Storage blade | 5 | 22 | 1.4 MiB | 0.25 |
| Active switch | 37 | 217 | 17 MiB | 1.23 |
| Standby switch | 36 | 97 | 7.5 MiB | 0.57 |
| Controller replica | 12 | 1,420 | 18 MiB | 0.41 |

That is 0.16 cores for each idle rack. `status` takes 0.08 s, and `down` and `up` together 2.5 s. With a memory blade killed
in every rack at once, and a replica too, everything was mirrored again after 0.5 s. At `baseline`, some hours earlier, those four were 0.19 cores, 0.19 s,
3.0 s and 1.1 s, and a memory blade took 27 MiB.

## Links

`cargo run --release -p fatewire-net --example link_cost`, once. CPU time covers both ends.

| Link | Handshakes a second | CPU for each | CPU for a page, there and back |
| --- | --- | --- | --- |
| On one host | 9,000 | 0.20 ms | 2.7 µs |
| Between hosts (TLS, here over loopback) | 3,500 | 0.49 ms | 6.6 µs |

## The controller

Three replicas on one disk, each flushing every entry. `commits` is
`cargo run --release -p fatewire-controller --example commits --`, run once on a default cluster.

| Command | Commands a second | p50 | p99 | Worst |
| --- | --- | --- | --- | --- |
| `commits 1 2000`: one client | 710 | 1.3 ms | 2.5 ms | 4.6 ms |
| `commits 32 20000`: 32 clients | 10,000 | 3.0 ms | 6.3 ms | 9.0 ms |

With one client, the other replicas fed an update to their subscribers 0.21 ms after the first did, at the median.

A new leader took 9 to 10 ms after the old one was killed (12 kills), and 1.06 to 1.27 s after it was paused (6 pauses), by the
`elected` lines in the replicas' logs.

## The controller's state machine

`cargo run --release -p fatewire-rack --example speed`: one replica's work, with no Raft or sockets, on a rack of 10,000 tasks.

| Work | Library tasks | Tasks with private regions |
| --- | --- | --- |
| Start and end one task | 5 µs | 15 µs |
| Declare a blade with 3,000 tasks, until the notices leave | 3.5 ms | 6.1 ms |
| The same, until the last row has changed: median and worst of 21 | 12 and 17 ms | 27 and 31 ms |
| Declare one crash | 0.61 ms | 0.77 ms |
| A snapshot | 1.0 MiB | 2.2 MiB |

## The simulator

`cargo run --profile sim -p fatewire-sim -- --seeds 200000` covers 107 simulated hours, 1.7 M faults, 383,000 failovers and 841,000
declarations. It runs about 2,000 seeds a second on 32 cores.
