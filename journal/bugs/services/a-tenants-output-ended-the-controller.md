# A tenant's output ended the controller (control-8)

Found by a model tester at 0ef09670, and fixed by a model.

**How it showed.** Jobs' output filled the cluster's disk, and the replicas exited.

**Cause.** Logs had no bound but 16 MiB each, and were trimmed once a second.

**Fix.** The reaper trims after each write. While the disk is short, a log that grows keeps 16 KiB, so a tenant's 2,048 logs take about 40 MiB of the reserve of 256 MiB.

**Cost.** Less output is kept on a nearly full disk.

**Test.** `testing/regressions/controller/a-tenants-output-kills-the-controller.py`.
