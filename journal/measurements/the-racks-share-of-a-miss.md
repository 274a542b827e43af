# The rack's share of a miss

## The problem

A lone read took 16 µs on rings and 30 on sockets, and two to three times that while the pager was evicting.
`fatewire bench paging` makes that traffic: four threads with one read in flight each, 10 µs of work between reads, and
as many writes in batches of 128 from another port.

Figures are from 16 cores of a family 26 virtual machine whose other cores were overloaded, in builds without link-time
optimization. `testing/bench/bench-lanes.py` repeats them. Runs lasted 0.4 to 1 s.

## The roofline

Small C programs timed each way to hand work over and get it back.

| Round trip | µs |
| --- | --- |
| A cache line between two polling cores, near · far | 0.16 · 0.63 |
| The same, with a page in the answer | 0.5 · 1.4 |
| Two processes on one core: futex · eventfd · byte on a socket · yields | 6.0 · 5.9 · 8.7 · 11.2 |
| A Unix socket between two polling cores, with epoll · with `recv` alone | 11.5 to 13 · 9.4 |
| Loopback TCP between two polling cores | 10 to 18 |

A read is two round trips and one page from DRAM. So the floor is **about 3.5 µs** on rings if the blade has its own core,
8 if it shares the pipeline's, and 20 on sockets. Of the old 16 µs, 8.7 were the hand-off to the blade. The four
copies within one core's cache are too cheap to be worth parsing in place.

Under paging the lane's one core did everything: 9 µs for each read's hand-off, and up to 31 writes in a turn, which then
ran in both blades ahead of the next read. That was the p99 of 300 to 470 µs.

## What each change gained

| On rings, mean µs, single runs unless a range is given | Lone read | Under paging |
| --- | --- | --- |
| Before | 14.9 to 16.7 | 36 to 46 |
| An eventfd as the listener's bell, polls without system calls, and reads before other ports' writes | 12.6 | 43 |
| And a busy blade's lane polls on an idle core | 6.6 to 8.7 | 13 to 20 |
| That, with 1 · 2 · 4 writes taken in a turn | | 22 · 19 · 17 |
| That, without sending the reads on before the writes are taken | | 25 |

The parts of the second row were not timed apart. Taking fewer writes in a turn helped only the tail until the blades had
cores of their own, since each smaller batch cost two more hand-offs.

| Three alternating runs, mean · p99 in µs | Before | After | The rack's processor µs for each read, before → after |
| --- | --- | --- | --- |
| Rings, lone | 15–16 · 27–45 | 7–9 · 10–28 | 28 → 39 |
| Rings, paging | 36–46 · 320–470 | 13–20 · 35–74 | 13 → 21 |
| Rings, paging on two lanes | 28–37 · 250–360 | 11–14 · 32–70 | 20 → 35 |
| Sockets, lone | 30–33 · 81–86 | 30–39 · 75–110 | 46 → 50 |
| Sockets, paging | 93–107 · 600–780 | 65–71 · 260–290 | 30 → 60 |
| Sockets, paging on two lanes | 67–72 · 510–580 | 43–48 · 200–230 | 42 → 86 |
| TLS between namespaces, lone | 63–71 · 130–180 | 55–64 · 100–200 | 82 → 143 |
| TLS, paging | 290–370 · 1,400–2,000 | 160–190 · 400–510 | 90 → 140 |
| TLS, paging on two lanes | 190–200 · 1,300–1,400 | 120–145 · 410–820 | 105 → 210 |

**Latency was bought with idle cores.** The last column is nearly all polling, which is why a lane leaves only while two
cores are idle. With 16 tasks on 16 cores a read took 73 µs and cost the rack 19, both before and after.

A lane finds idle cores in `/proc/stat`. A trial move would need no file, but on a full machine each trial can cost a
whole time slice. The load average counts cores that the rack may not use.

## The peak

| Three alternating runs, M operations a second | Before | After | p99 after, ms |
| --- | --- | --- | --- |
| Rings, placed | 5.3–5.7 | 5.3 | 0.7–0.8 |
| Rings, scattered | 2.7–2.9 | 2.7–3.1 | 2.1–6.1 |
| Sockets, placed | 3.3–3.4 | 3.1–3.3 | 1.1–1.2 |
| Sockets, scattered | 2.0–2.3 | 1.9–2.3 | 1.8–2.5 |

The bare relay did 4.5 to 4.9 M. So rings are at 114% of it and **sockets at 69%**, short of the 85% that we aim for.
"After" includes the [link scheduler](../decisions/sharing-a-link.md), which may be the 3 to 6% that placed load lost.

## What did not work

- **Short polling on a crowded host** (7a0c8d2). Lanes were 35% of a crowd's profile, so we guessed that they should sleep
  when no core is idle. Sixteen tenants then took 6.3 s with 30 µs of polling and 5.6 s with none, against 4.6 s.
  Fewer lanes did help: with 16 · 4 · 2 pipelines the crowd took 4.6 · 4.5 · 5.7 s, and the rack 30 · 16 · 13 processor
  seconds. Those are single runs, and placement does not yet use them.
- **One rule for leaving on every carrier.** On a Unix socket, a lone read took 28 µs from either core, and the rack's
  time doubled. With TLS the lane was too slow ever to reach the rate for leaving, and small batches made the mean worse:
  398 µs against 329. So input now counts by carrier, and a turn that makes system calls takes 12 writes.
- **Small pages on the blades.** A first touch costs 2.3 µs a page in them, and 13.5 in huge pages that the host has taken
  back. But placed load fell from 4.5 to 3.9 M a second in one run. The touching threads were 1.8% of the crowd's
  profile, so they stay as they were.

## Why links still start on their sockets

Rings from the handshake on would need no move in mid-stream. But each short task would make and unmap a memory file in
the switch, and so would every port at a failover. A poller must also look at every ring that it has. So a link earns
its rings, and now has to stay busy to keep them. After a bulk fill, rings added 10 MiB to a full switch, so an idle ring
gives its memory back.
