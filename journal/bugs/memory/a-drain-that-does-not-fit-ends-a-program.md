# A drain that does not fit ends a program (memory-5)

Found by a model tester. It is open.

**How it shows.** A drain that does not fit in the other host's memory is accepted, and leaves that host short. A program of constant size there is ended with 123.

**Cause.** By reading at 0ef09670: The check counts only the blades' sizes (`core/control-state/src/parts.rs:282`). A move may use the reserve, as if a copy were missing (`host/memory/src/gauge.rs:125`).

**Fix.** None was attempted.

**Test.** `testing/regressions/memory/a-drain-that-does-not-fit-ends-a-program.py`, which is expected to fail.
