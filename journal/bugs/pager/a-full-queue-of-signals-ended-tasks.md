# A full queue of signals ended tasks

**How it showed.** Without `CAP_SYS_RESOURCE`, an untraced task was ended if it made or ended a thread while another of root's processes had filled the queue of signals.

**Cause.** The gate's programs sent each notice to the porter as a real-time signal, and those count against one limit for all of a user's processes.

**Fix.** A notice is now a record in a BPF table, under the task's secret plus a serial number. A signal that is not queued, and so cannot be refused, only wakes the porter. That waits for a notice
which another core has counted and not yet posted, so none is overtaken by a later wait. A porter's end deletes those that it has not taken.

A ring buffer for each task would need a map of maps, each change to which waits for an RCU grace period. One for the machine would need a single reader. Neither was tried.

**Test.** `testing/regressions/gate/a-porter-needs-no-queue-of-signals.py`, and `pager/a-full-signal-queue-hangs-other-tasks.py`.
