# A held pager prolonged a grace

Found by a model, as a lead from idle-8.

If a debugger held `run` during a grace, and the processor blade had gone, the program ran on for as long. The guard had been dismissed at the notice.

The guard now stops the program 100 ms after the grace, unless the pager has killed it.

Test: `a-held-pager-prolongs-a-grace`.
