# Fresh memory on a blade

## The problem

Rebuilds ran at 0.5 GiB/s whatever the load, and a write that needed a new frame could stall its lane for milliseconds. A profile
of a rebuild put over half of all time in the kernel's zeroing of huge pages. A small C program then showed that the virtual
machine's host takes free memory back after about two seconds, and is slow to return it:

| First touch of 2 GiB | GiB/s |
| --- | --- |
| Huge pages, 1 · 4 · 16 threads | 0.30 · 1.40 · 2.96 |
| Huge pages that were freed a moment ago, 1 thread | 13.2 |
| Small pages, 1 · 4 threads (partly from memory that the host had not taken) | 1.32 · 4.80 |

## Options

| Option | Result |
| --- | --- |
| The lane takes the fault | 6.5 ms for each huge page, with every group of the lane waiting |
| Small pages | Quicker here, but a killed blade takes far longer to tear down, and every read pays in TLB misses. Not built. |
| One thread touches a few blocks ahead | Rebuild at 0.46 to 0.51 GiB/s, with that thread always busy |
| Up to six threads, and 0.6% of the blade ahead | 0.52 GiB/s. A new blade is small, so it was allowed two blocks, and so two threads. Not committed. |
| Another thread whenever the pool runs dry, up to 12; they and their blocks go after an idle second | Chosen |

**Wrong guess:** that the last would show at once. On a machine at a load of 75 it also gave 0.48 to 0.50 GiB/s. The scheduler's
counters then showed five to seven touching threads keeping up, and the lanes waiting for their cores. On the idle machine it
gives 0.84 to 1.01 GiB/s; we have no idle figure for the one thread, so the gain is not shown.

## Rebuilding beside tenants

Tenants' p99 went from 2.5 ms to as much as 500 during a rebuild, and the benchmark flattered the rate: its load could end
first, which freed the regions and so "finished" the rebuild. A first trial of eight settings gave 1.05 GiB/s for nearly all, which
is how we noticed. The load now lasts exactly as long as the rebuild.

**The touching threads stalled the lanes that they were to relieve.** `MADV_POPULATE_WRITE` holds the address space's lock for the
whole 6.5 ms, and a lane's allocator needs that lock to grow its heap. Writing a byte to each page needs no such lock. On 12 busy
cores that took the rate from 0.24 to 0.44 GiB/s, and p99 from 7.3 to 5.2 ms. The threads also shared the pool's mutex with the
lanes, and now trade blocks through atomic words.

The next export now leaves while the last import is under way, and a newcomer holds its confirmation back until it has touched
memory ready. Then, at 2 M operations a second on a quiet 32-core machine, with two runs each and a p99 of 0.5 to 2.0 ms
beforehand (5da6e63, where variables select these):

| Pages in a chunk | Rest after a chunk | Touching threads | GiB/s | p99, ms |
| --- | --- | --- | --- | --- |
| 28 | None | Up to 12 | 0.46, 0.44 | 2.4, 2.3 |
| 28 | As long as its export was delayed | Up to 12 | 0.24, 0.29 | 5.9, 5.4 |
| 64 | None | Up to 12 | 0.73, 0.75 | 2.9, 2.6 |
| 64 | As long as its export was delayed | Up to 12 | 0.52, 0.64 | 15.9, 2.3 |
| 64 | The same | Up to 3 | 0.76, 0.89 | 2.0, 2.0 |
| 128 | The same | Up to 12 | 0.96, 1.05 | 9.8, 11.9 |

**Wrong guesses:** that smaller chunks would spare the tenants, and that more threads would help. Chunks stay at 64, and there is a
thread for every four cores, up to four. Resting gains nothing in this table. It stays, because on 12
overloaded cores a rebuild without it left its tenants 0.7 s behind. Holding confirmations back showed no gain either, with 12
threads; it is there for a blade that has one.

**Then it got worse, and we do not know all of why.** We halved the rest and put the threads at nice 5, while lanes were given
priority for other reasons (e73e91e). Seven runs on two noisier hosts gave 0.39 to 0.88 GiB/s at a p99 of 10 to 478 ms. At nice 0,
four runs gave 0.59 to 0.64 GiB/s at 30 to 149 ms, and two without the lanes' priority gave 4 and 81 ms. The first release gave
0.27 and 0.55 GiB/s on a worse host still. So the whole rest and nice 0 are back, as in the table's best row. That combination has
not been measured with the later changes.

## What came of it

The cause was where those threads ran. [Rebuilding beside tenants](rebuilding-beside-tenants.md) has it, and today's pacing. Huge
pages and their touchers remain for a blade that grows by its tenants' writes.

The longest request with no fault at all is followed in [stalls](stalls.md).

## On a full host

While eight `others` tenants grow on eight cores, the blades' touching threads take 8 to 12% of all processor time. Over the whole run that is 3%. A C program showed whose cost it is, in µs a page:

| A memory file | First touch | The switch's first write | Freeing |
| --- | --- | --- | --- |
| Huge pages that were freed a moment ago | 0.7 to 0.8 | 0.02 | 0.03 |
| Huge pages that have been free for seconds | 4.2 to 9.8 | 0.02 | 0.03 |
| Small pages, touched · populated in batches | 3.7 · 2.9 to 4.0 | 2.0 · 0.8 | 1.8 |

So nine tenths of it is the hypervisor, which takes free huge pages back after 2 s. The blades took about as much fresh memory as they held at their peak, so little was wasted.
That leaves holding less. The commit "Try ways of taking less fresh memory" has these. Each row is one run, in seconds of processor time:

| | Slowdown | Touching | Packing | Lanes | Reclaimers |
| --- | --- | --- | --- | --- | --- |
| **As shipped** | 3.13 | 5.1 | 0.5 | 24.0 | 14.4 |
| Every fetched page gives up its slot at once | 2.94 | 2.9 | 0.2 | 27.1 | 15.7 |
| Only those that a write fetched do | 2.87 | 6.1 | 0.5 | 22.1 | 14.3 |
| Pages are packed after 250 ms, at any cost | 3.38 | 3.8 | 14.3 | 24.0 | 13.5 |

The first three took 109, 112 and 113 µs of processor time a fault, and their slowdowns differ only as their native runs did. Giving slots up halves the touching, and spends the gain on writing unchanged pages.
**So the cost of a rack's first growth was not cut.** Freed frames now stay in the pool for 10 s, so a tenant that follows another takes no fresh memory. That gain was not measured.

Rebuilds took huge pages for a while, and [went back to small ones](rebuilding-with-the-whole-rack.md#the-second-round).
