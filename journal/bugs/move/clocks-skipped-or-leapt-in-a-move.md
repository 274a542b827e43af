# Clocks skipped or leapt in a move

A model tester found it, and another model fixed it.

**How it showed.** Monotonic time skipped every pause but the first, or leapt by the difference of two wall clocks (move-3, move-8).

**Cause.** The pause was measured between wall clocks, and added to an image that only a first move has.

**Fix.** The command reads the candidates' clocks, to half a round trip. The heir's pager makes the time namespace itself, which is exact on one host. Only an heir on a blade that was not read falls back on wall clocks. Clocks of processor time (report-12) stay open: Linux has no call that sets them, and the heir is a new process.

**Test.** `move/clocks-skip-every-pause-but-the-first`, `move/a-wall-clock-shifts-the-monotonic-one`, and a unit test.
