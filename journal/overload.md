# Failures on an overloaded host

This is open. It records what was seen at 0eb7bde, and what to try next.

## What happened

One 32-core machine ran, at once: 32 spinners and their rack, six runs of `chaos`, the whole test suite, the simulator, and the audit with
dozens of racks. The load average was 200 to 500, and a probe's sync took up to 4.9 s. The kernel did not throttle real-time threads
(`sched_rt_runtime_us` was the whole period).

| Checker | Failure |
| --- | --- |
| `chaos`, seed 9403 | A notice after 54 ms. And a `run` task ended by SIGKILL with no cause printed (promise 8). A processor logged one kill of a pager that did not act in time, which we take to be that one. |
| `chaos`, seed 9404 | A notice after 70 ms. And the switch stopped serving during a scrub, which `chaos` counts against promise 9. |
| [The audit](audit.md#on-0eb7bde), seeds 801 and 802 | Three notices after 185 ms, and eight failures of promise 10, nearly all of them programs that made no progress. |

The audit's failures and the killed pager fall in the same 90 s, in which programs on at least five unrelated racks stalled together. The two late notices of
`chaos` fall outside it. The other four runs of `chaos`, four whole audits, 850 scenes of `gaps` and the test suite passed beside them. No check of a value, a
fence or a domain failed. We did not rerun these seeds.

## What we know

- Unrelated racks stalled and recovered at the same moments, while their switches and controllers, which have real-time threads, went on logging.
  So we think that ordinary threads were starved, perhaps by those very threads of some forty racks. Nothing measured that.
- The spinners' own rack, whose clients use the library and no pager, had no fault and no false death, yet its longest stall was 127 s. Its time was not recorded.
- At a load of 130 a few minutes later, a program like one that had hung took 1.3 to 1.8 s, and 1.3 to 2.2 s on an earlier build.
- 8488f0d, which has the same pager, passed an hour of `chaos` and eight whole audits, at a load of up to 215.
- An hour at c2b75b4 beside 32 spinners also had two late notices, of 62 ms.

## Next

1. Bring the stall about on purpose, with per-thread `schedstat`, on this build and on 97e3be6. If real-time lanes starve pagers, bound their share.
2. Record when a gate shuts, so that a checker can tell a late notice from a client that had no core.
3. Flush a volume when its task's processor is first suspected. That should shrink the second of [doubt](marks.md) before a declaration to one flush.
