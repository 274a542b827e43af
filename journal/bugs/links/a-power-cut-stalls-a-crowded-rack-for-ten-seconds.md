# A power cut stalls a crowded rack for ten seconds (links-8)

Found by a model tester.

**How it shows.** With 256 tasks or more, even idle ones, a power cut of the active switch's host stalls writes for 10 s.

**Cause.** By reading at 0ef09670: Silence of the old switch counts as a sign of congestion (`sup/failover/standby.rs:284`), and 256 tasks as load (`sup/detector/congestion.rs:72,78`).

**Fix.** [Congestion is a measured delay](../../decisions/congestion-is-a-measured-delay.md). The write now waits 1.1 s.

**Test.** `testing/regressions/links/a-power-cut-stalls-a-crowded-rack-for-ten-seconds.py`.
