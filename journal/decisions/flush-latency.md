# Where a flush waits

The target is twice qemu's quorum for flushed 4 KiB writes, at 1 and at 64 in flight. All figures here are from
`testing/bench/bench-volumes` on an otherwise idle 32-core AMD EPYC virtual machine, three runs each, alternating with what they
are compared to. Its host had other guests, and the second series lost more time to them than the first, so compare only
within a table. Trials on our own busy machine were useless: one variant gave 10,516 and then 6,462.

## Should a lane block on the disk?

A lane that is inside `fdatasync` answers nothing else, so a write can wait behind another client's flush. We expected that
to be the limit at 64 in flight, and built two alternatives (32814a7).

| Flushed writes a second | 64 in flight | 1 in flight |
| --- | --- | --- |
| The lane blocks | 26,496 · 26,041 · 32,312 | 1,623 · 1,604 · 1,650 |
| A thread syncs for all lanes | 22,492 · 26,569 · 28,189 | 1,342 · 1,607 · 1,754 |
| The lane blocks only if no other sync is open | 22,251 · 26,605 · 28,332 | 1,357 · 1,869 · 1,897 |
| qemu's quorum | 9,450 · 9,765 · 11,249 | 993 · 887 · 1,218 |

We were wrong: neither beat the simple way outside the noise, so both are gone. We did not measure reads that are mixed with
flushes, which is where a thread should help most.

## Syncing before being asked

At 1 in flight the simple way gave 1.6 times the peer. The disk sits idle while the write's acknowledgement travels to the
client and the flush travels back. So a copy whose last four writes were each flushed now starts its sync at once.

| Flushed writes a second | 64 in flight | 1 in flight | Flush p50 at 1 |
| --- | --- | --- | --- |
| Only when asked (0befff9) | 19,298 · 16,286 · 18,845 | 1,489 · 1,416 · 1,640 | 420 to 502 µs |
| Early (61e38e7) | 12,291 · 15,395 · 16,181 | 1,763 · 1,923 · 1,723 | 183 to 210 µs |
| qemu's quorum, six runs | 7,591 to 9,436 | 933 to 1,051 | 627 to 692 µs |

That is a fifth more at 1, and a fifth less at 64, presumably because early syncs make the batches smaller. So a copy now
guesses only while it is the only one on its blade that is being flushed. That last version has not had an idle machine.

## Sequential writes

The store alone writes at 1,200 MiB/s or more, but one mirrored volume takes 300 to 390 through NBD. We guessed that the lane
stood still while each 1 MiB run went to the disk, and moved that write to a thread (d709ecc). It gave 253 to 390 MiB/s,
against 320 to 364 without, and is gone too.

The profile that we should have taken first explains it. The pipeline and both blades' lanes used 2.7 s of CPU for each GiB,
and all three are pinned to one core, which caps an extent at about 380 MiB/s. That pinning is what makes a hop cheap.

On a later machine that core was again over 90% busy, in writes and in reads, with the export's worker on it too. With
`testing/bench/bench-volumes`:

| Storage lanes | Writes, MiB/s | Flushed writes a second, 1 in flight |
| --- | --- | --- |
| Pinned, two runs | 638 · 480 | 3,009 · 2,904 |
| Never pinned, in turn with those | 790 · 1,016 | 2,635 · 2,842 |
| Pinned, three runs on another machine | 482 · 443 · 429 | 2,224 · 2,396 · 2,142 |
| **Away while they get over 20,000 frames a second**, in turn with those | 697 · 691 · 764 | 2,116 · 2,117 · 2,404 |

A lone flush has little to spare against its target, so a lane keeps its core until there is bulk. For more than that there are
more extents (`volume create --spread`), which we have not measured.

## Sequential reads

A first read of 2 GiB took 310 to 370 MiB/s in most runs and up to 860 in a few, and a second read 840 to 1,000. Long writes
bypass the page cache, so the first read fills it, and this virtual machine is [slow to hand out fresh memory](fresh-memory.md).
A scan now drops each 16 MiB behind it, and so fills the same memory again. In turn with the code before, first reads went from 316
to 697 and 741 MiB/s. On a machine that keeps its memory they did not change: 659 to 705 before, and 709 to 741 after.

The price is that a repeated scan goes to the disk again, here at 560 to 640 MiB/s in place of 840. Reading with `O_DIRECT` would
have cost the same, and lost the kernel's read-ahead.
