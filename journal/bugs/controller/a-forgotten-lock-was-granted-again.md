# A forgotten lock was granted again (control-3)

**Found** by a model, testing 0ef09670. After the log had gone back, a second task got `LOCK_EX` while the first still wrote.

**Cause.** The first one's blade fails it on hearing of the new era, but nothing waited for that.

**Fix.** A lock is busy while the era is in doubt, and until the blade of each other task that maps the region has reported, or that task is fenced.
At first a blade reported only if its rows had tasks, but it keeps no such rows, so locks hung after an ordinary cold start. A tester found that.

**Cost.** One command for each processor blade with tasks at a cold start. Locks wait for a slow blade until it is declared dead.

**Tests.** The script, `locks-hang-after-a-cold-start.py` and `tests/control_state/locks.rs`.
