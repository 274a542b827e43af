# Restarting a mount's processor failed its user's whole domain (admin-12)

Found by a model tester, and fixed by a model.

**How it showed.** A service used a mount on another processor blade, and both would start again. `restart` of that blade exited with 0,
after the service's failure had tainted a region and ended its group mate.

**Cause.** `restart` asked only whether the mount's direct users would start again.

**Fix.** It also asks the switch for each user's failure domain, and refuses if that has a region, or a task other than those users and the blade's own.
`restart --all` takes every blade whose mounts have users elsewhere last, so that services get SIGTERM while they can still save.

**Cost.** One query for each such user. Some restarts that went ahead need the service stopped first, or `--force`.

**Test.** `testing/regressions/operator/restart-fails-a-mount-users-whole-domain.py`.
