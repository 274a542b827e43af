# One tenant's overwrites got both mirrors killed (memory-2, 3, 4 and 8)

Found by a model tester, and fixed by a model.

**How it showed.** A tenant rewrote its region, scattered records over zeros, or ran many short jobs. Nothing was refused, the kernel killed both mirrors, and other tenants lost their regions.

**Cause.** New pages stopped at a mark that the blade measures, but overwrites passed it on the switch's estimates. It credited a page that shrank before the blade had freed it,
charged a few bytes for a bundle that takes a frame, and gave every task 1 MiB of grace.

**Fix.** The blade gives the grace, and only while three quarters of its slack is free. Below that floor every overwrite that grows is refused, whatever its task's credit.
A page of zeros has the size 0, or pages of `0xFF` would pass the floor. A copy that is being built, which the switch exempts, gives up at an overwrite as at a hole.

The floor is at most a quarter of the ceiling. Without that, a cgroup of 32 MiB was always below it, and `a-full-host-ends-a-shrinking-program.py` failed in 2 runs of 10.

**Rejected.** Exact charges. They would copy the store's layout into the switch, and the mirrors pack at different times.

**Cost.** At the floor, an overwrite that grows by a byte is refused for every tenant, which can end a steady program. The protocol changed.

**Tests.** In `memory/`: `rewriting-a-region-kills-both-mirrors.py`, `small-writes-over-zeros-kill-both-mirrors.py`, `many-small-jobs-kill-both-mirrors.py` and
`four-steady-programs-kill-the-blades.py`. The half-built copy was found by reading, and has none.
