# A drain trusted a host that had no room

A model tester found it, and another model fixed it.

**How it showed.** A drain stopped a service for a host whose pool was lent to a job that could not give it back (use-8), or whose disk was full. The service stayed down.

**Cause.** The controller counts only floors, and the trial of a host wrote nothing.

**Fix.** The trial takes a seat in a pool that has a size, and waits until it has the floor, or nothing has come back for 3 s. It also writes 64 KiB where the credentials and the log go. Borrowers so evict before the stop, also for a trial that then fails. The floor is not held until the start, so a borrower may grow again in between. A trial on the service's own host asks for no floor, and `apply` makes no trial.

**Test.** `use/a-drain-strands-a-service-behind-a-stuck-loan`, `services/a-drain-stops-a-service-for-a-host-with-a-full-disk`.
