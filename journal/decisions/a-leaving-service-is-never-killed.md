# A leaving service is never killed

Written by a model.

**The problem.** A model tester's Redis needed 86 s to save with half its memory remote. A drain killed it at its `stop_timeout` of 90 s, and every key was lost. Nobody had asked for its end: the drain only wanted it elsewhere.

| Option | Verdict |
| --- | --- |
| A longer timeout | Any figure is a guess, and paging makes saves slower than their authors expect. |
| Wait while it still writes | A program that computes before it writes looks hung, and one that logs in a loop looks busy. |
| Halt the drain, and cancel the move | SIGTERM cannot be taken back. The service would end later, and not start again. |
| Halt the drain, and let the move finish by itself | Chosen. |

The processor blade marks such a stop as a leave, and at the timeout tells those who wait instead of killing. An explicit `stop` or a shutdown turns it into an ordinary stop, with a fresh timeout.

A restart by `apply` takes the same path, and would lose the same data, so it changed too.

**Cost.** A service that ignores SIGTERM now blocks its tenant's drains and restarts until someone stops it. Before, it cost 90 s. While it runs on, its blade also refuses a handover.

**Test.** `testing/regressions/services/a-drain-leaves-a-saving-service-running.py`.
