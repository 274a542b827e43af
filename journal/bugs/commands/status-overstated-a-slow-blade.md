# `status` called a slow volume unavailable, and an unavailable region broken (services-4, K40)

Found by model testers, and fixed by a model.

**Cause.** A group that made no progress for 250 to 500 ms made its region `unavailable`, and the rack's line counted every state beyond `degraded` as broken.

**Fix.** The switch says whether a stalled group is open and has waited at most five seconds. Such a region is `degraded`, with the same note. The rack's
line counts `regions unavailable` apart from `regions broken`. K40's other half, a wrong guess at a fault's cause, is not part of this.

**Cost.** A volume whose disks hang shows as `degraded` for its first five seconds. **Test.** `testing/regressions/history/status-overstates-a-slow-blade.py`.

## It showed once more

The test failed in a full run at 8269def4. The volume was `unavailable` after 1.2 s, and no longer in the next `status`. **The cause is not known.** It did not show in 186 runs, 64 at a time on eight cores.
Our guess is that the switch lacked a lease for a moment, or did not answer within 0.7 s, since either makes every volume `unavailable`. The script now prints the cause, and its check is unchanged.
