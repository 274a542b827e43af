# An idle volume waited for a lost blade (tools-15)

**Found** by a model tester. One of two blades was lost. After a plain `down` and `up`, a volume that nobody had used was unavailable.

**Cause.** Only a write or a flush drops a dead member, and a switch with no memory waited for every member.

**Fix.** Five seconds after a member goes absent, the others begin a term without committing it. A copy with such a term, and a clean shutdown of the incarnation that the
row names, has every flush. Recovery waits five seconds more for the others, and then goes on with it. Dropping the dead member was rejected, because its
copy [must still count](a-kept-copy-was-never-used.md). So was trusting any clean shutdown, which would rebuild every volume when hosts start one after another.

**Left.** If the survivor crashes, or stops within five seconds, the volume still waits. Starting the lost blade with an empty folder ends that.

**Cost.** One sync for each extent.

**Tests.** The script, `folders::a_member_that_outlived_its_mirror_…` and `…_does_not_pass_for_a_survivor`, with knock-outs.
