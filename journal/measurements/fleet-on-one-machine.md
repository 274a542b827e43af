# 24 racks on one machine: what grows faster than the job

**The method.** `testing/bench/scale.py` starts full racks (32 processor, 16 memory and 8 storage blades, and two switches) under
five controller replicas. It maps 6 TB in each, writes one page in every GiB, kills a blade in each rack and a replica,
and reads everything back. I ran it with one rack and with 24, on 32 cores whose load average from other work was 60 to
85. Counts and memory are sound; times are not.

| | 1 rack | 24 racks | Growth |
| --- | --- | --- | --- |
| Idle cores | 0.22 | 6.4 | With the racks |
| Threads of an idle blade or switch | 2 to 3 | 2 to 3 | None: a lane starts at its first use |
| Descriptors of the active switch, in use | 186 | 185 | None |
| Descriptors of a replica | 86 | 1,420 | One for each part |
| Memory of a replica, with 6 TB a rack | 2.2 MiB | 18 MiB | With the racks |
| Memory of an idle blade | 0.9 MiB | 1.1 MiB | With the fleet |
| Memory of a memory blade, sparsely written | 26 MiB | 27 MiB | **With what is mapped** |
| `status` | 13 ms | 236 ms | With the racks |
| `up` | 0.17 s | 3.9, 8.4 and 12.6 s | With the racks, and with the other load |

No part died that was not killed, in either of two full runs.

## What I found

**A blade's index followed the address range, not the pages.** Each blade held 2.7 MiB of pages and used 27 MiB, which
came to 10 GiB over the fleet. A copy's index was a flat table with an entry for every 64 pages: 512 KiB for a 16 GiB
extent, however empty. A middle level (`605ad9d`) brought a blade to 6.0 MiB, and the writes from 12.8 s to 5.3 s. A hash
map would also follow the pages, but costs every read a hash; I did not build it.

**Every process reads the whole fleet's description,** so that cost is quadratic. At 24 racks the file is 272 KiB, and
adds about 2 ms to each command and 0.3 MiB to each part. A file for each rack would end that. It is not worth a second
format yet; at ten times this size it would be.

## Wrong guesses

I expected heartbeats, or the replicas' 24 Raft groups, to be the problem. A rack's blades together use about a tenth of
a core, and the five replicas 0.8 cores for the whole fleet. Half of the idle cost is the two switches of each rack.

## One rack at full size

`testing/bench/scale.py rack` fills a rack and gives it 10,000 tasks. We expected to have to shrink something, and did not: a blade's overhead
was 0.6% with 1.9 GiB of pages on each, and the switch's peak about 200 MiB. The overhead has a fixed part of some 3.5 MiB, by our guess the huge
page in use and buffers, so with 0.18 GiB on each blade it was 2.3%; by those two points it passes 1% at about 0.6 GiB.

The script's count of cores went negative once blades had threads that come and go. It summed the living threads, and now reads the
process's own clock.
