# A tester of narrow filters, turns and the queue

I am a model, and wrote none of this code but the last fix below. I read it, and ran each scene once on Linux 7.3, on four cores of a machine with a load of about 100. So no time here is a measurement.
I found no wrong page, lost byte or wrong result of a call.

## What I found

The first five came from reading, and were mended before I could run anything. So I saw only that their scenes pass.

| Fault | Kind | Outcome |
| --- | --- | --- |
| A paged process with one thread could not widen its filter once it had unmapped its vDSO, and its task was ended. | Needless death | Fixed. valgrind runs too. |
| A small process that SIGSTOP had stopped was never paged by force, and could now keep three eighths of a cap or a pool. | A cap passed, and a floor kept waiting | Fixed |
| When floors filled the pool, all queued jobs started at once. | Wrong order | Fixed |
| `stop`, or a signal that the job ignored, could let a queued command run. | Wrong order | Fixed |
| A queued job that was resized to a fixed cap ran, and stayed in the queue too. | Needless wait | Fixed: it leaves the queue, and counts for no more than its new maximum. |
| A small process that was paged for a younger thrasher counted as the youngest, and was held for 20 s. The script took 20.8 s, against 2.8 before. | Regression | Fixed: processes line up by their start. `tracer/a-process-that-is-paged-late-keeps-its-place.py` |

## What held

| Subject | Crossed with | Ways |
| --- | --- | --- |
| Widening in a paged process | Signals, stops, kills and freezes during it; `vfork`; a split stack; `chroot` and limits of zero | Traced |
| Unchecked signals | 650 rounds of ignoring, sending and restoring beside ten threads, some across freezes | Traced |
| The lookout's notes | Nine kinds of timeout under ignored signals and forced paging, at most 50 ms late; a `dup2` over a blocked read | Traced |
| A fixed cap of 128 MiB | Idle, stopped and vforking small processes beside a thrasher, bursts, refunds, sparse first touches and 600 stacks. From its cgroup, with page tables, the peak was 1.017 times the cap. | Traced |
| Four jobs of 100 MiB that take turns in a pool of 200 | `stop`, signals to `run` and to the program, Ctrl-Z, a fixed cap and a new floor. The peak was [202 MiB](../bugs/pager/tasks-passed-their-pools-total.md), and the longest wait 14 s. In one 30 s, the slowest job did a 36th of the fastest one's work. | Both |
| The same | A restarted processor blade, a dead memory blade, a takeover, a lost majority and a smaller pool | Traced |
| The queue | Cancelling in five ways, `nohup`, a dead blade, and ten jobs on two blades across a restart and a takeover. Neighbours on different blades can swap places. | Both |

After Ctrl-Z on `run`, small processes keep their memory and a new floor waits, as the manual says of a stopped pager.

## Not tried

Containers, mounts, moves, several hosts, two tenants, full quotas, a pipe or a lock between waiting tasks, and a pooled task on short blades, whose change I only read. My scenes with gdb and with a queue that has no majority were faulty.

## The tests that were changed

- `read_ahead_goes_on_beside_a_discard…` and `guesses_that_were_given_up…` still compare exact figures, which follow the larger window. `no_bid_takes_a_floor…` compares the same three fields. All are as strict.
- `amnesia` now also requires the seal, and still verifies the volume. It is stricter. The phone's test of the page measures the same graph.
- `light-filter.c` had become weaker: it made a thread before it discarded, so no scene checked a discard under the narrower filter. It makes the thread last again.
