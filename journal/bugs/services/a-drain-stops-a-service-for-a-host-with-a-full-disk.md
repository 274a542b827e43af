# A drain stops a service for a host with a full disk (a-drain-stops-a-service-for-a-host-with-a-full-disk)

Found by a model tester. It is open.

**How it showed.** The cluster's folder on the other host was full. The drain stopped the service, and every start there failed. A movable one stayed paused.

**Cause.** Each start writes a file of credentials and makes its log's folder, and the trial before the stop does neither.

**Test.** `testing/regressions/services/a-drain-stops-a-service-for-a-host-with-a-full-disk.py`.
