# An idle volume waited for a lost blade (tools-15, open; copies-1)

**Found** by a model tester. One of two blades was lost. After a plain `down` and `up`, a volume that nobody had used was unavailable.

**Cause.** Only a write or a flush drops a dead member, and a switch with no memory waited for every member.

**A fix that was undone.** Five seconds after a member goes absent, the others begin a term without committing it. A copy with such a term, and a clean shutdown of the incarnation that the
row names, has every flush. Recovery waits five seconds more for the others, and then goes on with it. Dropping the dead member was rejected, because its
copy [must still count](a-kept-copy-was-never-used.md). So was trusting any clean shutdown, which would rebuild every volume when hosts start one after another.

**Why it was undone.** A second model tester found copies-1. The survivor's higher term made a later start drop a mirror that had missed no write, and one
flipped bit then destroyed 512 flushed pages. That is worse than a wait, which starting the lost blade with an empty folder ends.

**Untried.** Keep that mechanism (c1f83bb), and let `matches_winner` accept a member with the winner's sequence number and at least the floor's term. A unit
test forbids exactly that, so first find out why.

**Tests.** The script `copies-1` passes, and `tools-15` is expected to fail.
