# `run` dropped a queued signal's value

Id: recover-5, a part of K16. A model tester showed it at 27a980e6: the program read 0 where `sigqueue` had sent 42.

**Cause.** `run` forwarded every signal with `kill`.

**Fix.** One that came by `sigqueue` goes on by `sigqueue`. Its sender is `run`, as before. Keeping the true sender would make the next signal from it look like a copy that the program has had already.

**Test.** `recover/run-drops-a-queued-signals-value.py`, both ways.
