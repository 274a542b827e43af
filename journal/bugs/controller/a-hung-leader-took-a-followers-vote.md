# A leader with a hung disk took a follower's vote

A model tester found it, and another model fixed it.

**How it showed.** A follower was restarted while the leader's disk hung, and nothing committed until the disk came back (disk-5).

**Cause.** The leader began to change the voters, which needs its own disk. `restart` took an applied entry for a stored one.

**Fix.** The leader first makes one write to its disk, which costs a flush before each change. `restart` wants the other replicas to have stored its command. A disk that begins to hang within a change still stops commits. The leader does not hand over, since stepping down must itself store a vote. That was not tried.

**Test.** `disk/a-restart-beside-a-hung-leader-costs-the-majority`.
