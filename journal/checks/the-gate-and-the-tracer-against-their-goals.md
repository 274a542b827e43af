# The gate and the tracer against their goals

These runs used fdaa43b4, or its changes shortly before they were committed, on a machine with several runnable threads for each core.

## With nothing remote

The target was 1.1 times native for each job. These are medians, and the worst, of three runs of `bench-calls.py` on eight cores. No fresh jobs were timed.

| | git | `grep -r` | Short processes | The server |
| --- | --- | --- | --- | --- |
| The gate | 1.19 (1.36) | 0.89 (1.06) | 1.03 (1.12) | 0.98 (1.18) |
| The tracer | 2.18 (2.18) | 0.94 (1.05) | 1.74 (2.15) | 4.35 (4.50) |

Through the gate git misses, since [its threads' stacks have it paged](../decisions/the-gates-fast-paths.md#threads-that-stay-small-were-off). The server is at the edge: the same code gave 1.12 earlier.
The tracer meets the target only for `grep -r`, [for these reasons](../decisions/a-tracer-that-stops-less.md#what-is-left-and-why).

## Faults and tools

| Check | Result |
| --- | --- |
| 1,000 kills through the gate, with `a-kill-leaves-no-wrong-read`: the pager 250, with its guard 250, with its porter and bells too 250, the porter 100, the bells 50, the processor blade 50, and all of them 50 | No wrong read |
| `check-tenants.py storms` through the gate: Redis with snapshots · g++ · PostgreSQL | Native results after 98 · 78 · 45 faults |
| The same, traced | Native results after 109 · 106 · 34 faults |
| strace, gdb, AddressSanitizer and `fatewire debug` | `debugging-tools-work` passes. |

[The Linux Test Project](the-linux-test-project.md) was not run again.

Two first attempts gave no verdict. At a load above 200, four batches of kills waited 30 s for their program to page and gave up, and their rounds are not counted.
At a load above 100, traced Redis and g++ had not finished after 500 s. Their second runs took 461 and 477 s.

## Linux 6.12

The guest's 70 cluster tests were shared among several guests. 65 passed, 39 of them before the [light filter](../decisions/a-tracer-that-stops-less.md) and 26 with it. The pager's 58 unit tests passed.
The gate is refused there in 10 ms of the guest's time. No single guest ran everything, and these five did not pass:

| Test | What happened |
| --- | --- |
| `only_a_handled_signal_ends_a_blocking_call` | Its native half failed, with no pager: a socket's timeout of 4 s took 0.42. The guest's tick is probably not slowed with its clock. |
| `blocking_calls_do_not_show_a_failover` and `…_a_paused_processor` | Their `run` ended early, and they waited until the guest's time ran out. They run the same program, so we suppose the same cause. |
| `relocated_tables_are_paged_and_still_act_as_their_files_mapping` | It failed after 70 s of the guest's time, and the guest ended before the reason was printed. A second run was cut off while it paged. **The cause is unknown.** |
| `no_write_to_a_page_that_is_being_evicted_is_lost` | It did not end in three runs of 20 to 39 minutes. Run by themselves, its first two routes were right after 100 s each, and the third was cut off. |

Two other tests stalled beside that last one, and passed without it. So its third route, which pages out without a pause, may starve a guest. A hang is not ruled out.

## Tests that had failed under load

`signals-stall-paged-reads` with `UNMAP=1` took 2.9 to 4.5 s of its 20 in six runs on eight free cores. `only_a_handled_signal_ends_a_blocking_call` passed at loads above 100.
Neither failure was reproduced, and neither test was changed.
