# A move off a slow blade adds a way to die (memory-7)

Found by a model tester. It is open.

**How it shows.** A `process` task that was placed on two named blades dies with a third, to which the rack had begun to move a slow blade's copy.

**Cause.** By reading at 0ef09670: `core/control-state/src/rebuild.rs:131` and `slowness.rs:45` lack the `outlives_a_blade` check that balancing and refills have.

**Fix.** None was attempted.

**Test.** `testing/regressions/memory/a-move-off-a-slow-blade-adds-a-way-to-die.py`, which is expected to fail.
