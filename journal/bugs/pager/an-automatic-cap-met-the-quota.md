# An automatic cap met the quota

Ids: idle-3, idle-2. Found by a model tester at 0ef09670.

A program under `--local auto` was ended for its tenant's quota of remote memory, though its host had room. The cap stood still while eviction waited for slots, and that wait's 3 s had been used up during the program's sleep.

The cap now rises to 1.25 times the memory in use whenever eviction waits for slots, as far as the host and the reservation allow. The eviction is then dropped, and the wait starts afresh. The program stalls for about 100 ms at each step.

In idle-2 the memory in use left out shared memory that stays local, which the cap counts. So the law never saw the cap bind. It is now included.

Tests: the scripts with those ids, and `a-growing-program-under-an-automatic-cap-meets-the-quota`.
