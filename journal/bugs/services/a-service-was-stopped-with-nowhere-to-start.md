# A service was stopped though its next start would be refused

A model tester found it, and another model fixed it.

**How it showed.** `apply` stopped a service whose class lacked memory blades, or whose new volume was a snapshot or in use, and `--dry-run` passed (use-3). `what-if` stranded nothing when too few memory blades would be left (use-4).

**Cause.** Placement looked only at processor blades. All else was first checked at the admission, after the stop.

**Fix.** `services/starts.rs` has those checks. `apply` asks before it changes anything and again before each restart, and a drain and `what-if` ask too. They are queries, so old logs replay as before, but a blade that dies between the query and the stop is not noticed. They count blades, and not the room on them. A service still does not restart on fewer copies than its class has.

**Test.** `use/apply-stops-a-service-whose-class-has-no-blades`, `use/what-if-misses-a-service-that-cannot-restart`, `services/apply-stops-a-service-for-a-volume-that-cannot-be-mounted`.
