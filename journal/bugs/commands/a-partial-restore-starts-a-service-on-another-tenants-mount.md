# A partial restore starts a service on another tenant's mount (a-partial-restore-starts-a-service-on-another-tenants-mount)

Found by a model tester. It is open.

**How it showed.** A service used its own tenant's mount and another's. `restore --only` started it in a second cluster and exited with 0, and it wrote to the first cluster's volume.

**Cause.** `uses_unnamed_mount` takes a service with any named volume for one whose folders are all named. Backups also omit `is_tied`.

**Test.** `testing/regressions/backups/a-partial-restore-starts-a-service-on-another-tenants-mount.py`.
