# One lost page holds up every restart (one-lost-page-holds-up-every-restart)

Found by a model tester. It is open.

**How it showed.** A storage blade died while its mirror had a flipped bit, and returned with an empty disk after the rebuild. The volume stayed `degraded`, and `restart` of a processor blade never ended. 0.7.0 restarted it.

**Cause.** The returned blade is rebuilt on in case it has the page, and is then read back for ever. `restart` waits for every rebuild, and each retry raises the count of checked bytes, which it takes for progress.

**Test.** `testing/regressions/disk/one-lost-page-holds-up-every-restart.py`.
