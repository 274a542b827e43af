# The kernel cannot pin paged memory (outside-8)

Found by a model tester. It is open.

**How it shows.** Registering fresh memory with AF_XDP fails with `EFAULT`.

**Cause.** By reading at 0ef09670: `host/gate/src/calls.rs:28` has no row for it

**Fix.** None was attempted.

**Test.** `testing/regressions/outside/the-kernel-cannot-pin-paged-memory.py`, which is expected to fail.
