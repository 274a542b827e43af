# `apply` stops a service for a volume that cannot be mounted (apply-stops-a-service-for-a-volume-that-cannot-be-mounted)

Found by a model tester. It is open.

**How it showed.** A file named a snapshot in `volumes`, or a volume that an export had. `apply` stopped the sound service, and its replacement could not start.

**Cause.** The checks ask only whether the volume exists.

**Test.** `testing/regressions/services/apply-stops-a-service-for-a-volume-that-cannot-be-mounted.py`.
