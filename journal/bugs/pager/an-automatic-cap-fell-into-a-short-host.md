# An automatic cap fell into a short host

Found by a model tester. A sleeping program under `auto` was ended once memory blades on another host refused its evictions. Earlier fixes had late links repeat refused writes without end, and put cuts off meanwhile. That only made it rarer.

**Causes,** from reading, since the script did not show it in four runs.

- A cut that is put off never takes more than the task holds, so the task needs a little more from its pool to stop evicting. A range gets that first of all. But `auto`'s own limit went on falling, and bounded the request.
  Each refused write then added two copies to the overhead, which called for more evictions, until the late links ran out.
- The reclaimer's own link then gave up after 3 s, whether or not the program wanted anything.

**Fix.** Refused writes raise an automatic cap as refused slots do. And under a lent cap no link gives up until a fault has waited for room for 3 s. So no timing can end a program that sleeps.

**Tests.** `memory/an-automatic-cap-falls-into-a-short-host.py`, and a unit test for each cause in `paging/src/cap/loan.rs`.

**Still open.** If the pool has nothing to give either, each fault needs an eviction, and each of those a discard in exchange, at the pace of late writes: `memory/a-borrower-crawls-beside-short-blades.py`.
