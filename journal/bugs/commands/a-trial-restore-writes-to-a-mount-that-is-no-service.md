# A trial restore writes to a mount that is no service (a-trial-restore-writes-to-a-mount-that-is-no-service)

Found by a model tester. It is open.

**How it showed.** A service used another tenant's plain `volume mount`. A whole restore into a second cluster on that host exited with 0, and the service wrote to the first cluster's volume.

**Cause.** The restore holds such a service back only if a saved mount has not started, and a start accepts any cluster's volume on the folder.

**Test.** `testing/regressions/backups/a-trial-restore-writes-to-a-mount-that-is-no-service.py`.
