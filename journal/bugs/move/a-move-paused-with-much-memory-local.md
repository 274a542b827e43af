# A move paused with much memory local

A model tester found it, and another model fixed it.

**How it showed.** Forked workers took 790 MiB under a cap of 128 (move-12), a slow rack made a pause of minutes (fleet-1), and a refused move kept its tenant's whole quota (use-10).

**Cause.** Emptying counted a shared page once, and the move went on however much was left.

**Fix.** It counts what CRIU would save, holds the program for at most 2.5 s, and is refused if over 8 MiB remain or a write takes over 40 ms. The command compares the local memory with the quota first. A move that is refused later still leaves pages remote. On a link that another tenant fills, one run of eleven still paused for 12 s, and we did not find why. That stays open. The new refusal showed that nginx had never been emptied after its first move: a process with only pinned pages kept the clock's turn. We first blamed a stale count of shared pages.

**Test.** `move/a-move-multiplies-the-memory-of-forked-workers`, `fleet/a-slow-rack-makes-a-move-copy-all-in-the-pause`, `use/a-refused-move-keeps-the-quota-and-kills-a-sibling`.
