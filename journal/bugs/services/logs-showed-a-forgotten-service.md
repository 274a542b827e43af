# `logs` showed a forgotten service (control-11)

**Found** by a model, testing 0ef09670. It showed another host's old output, and nothing of the running service.

**Cause.** The greatest id passed for the newest, but a log that goes back hands out smaller ones.

**Fix.** The host on which the task runs decides.

**Cost.** None. For a task that has ended, the greatest id still decides.

**Tests.** The script.
