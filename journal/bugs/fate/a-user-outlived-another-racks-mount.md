# A user outlived another rack's mount (fate-1)

Found by a model tester, and fixed by a model.

**How it showed.** A mount's processor blade was cut off and declared dead. Its user in another rack went on writing, exited with 0, and left its output healthy.

**Cause.** Such a user heard only from the mount's own process, which cannot know behind a cut. A user by a `--map` path alone only saw that path go.

**Fix.** The mount passes its lease over the note's connection, and `run` puts it in its control page, whose lease is now the earlier of the two. So the pager and its guard freeze the program
before the mount can be declared dead.
Making its group's ends wait meanwhile was undone: a model tester showed that a suspended user then held them up. The user asks for each lease, so a suspended one never fills the connection.

**Cost.** Such a user is frozen while the mount's rack stalls.

**Left.** Behind a cut, the user fails only once that heals.

**Tests.** `deaths/a-mounts-user-in-another-rack-outlives-it.py`. Such programs are [now refused](../../decisions/a-mount-says-no-when-it-cannot-tell.md), and the shared lease has gone.
