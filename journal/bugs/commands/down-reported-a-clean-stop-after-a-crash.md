# `down` exited with 0 after a processor blade died in its shutdown (services-1)

A model tester suspected it by reading. A model reproduced and fixed it.

**How it showed.** A mount's processor blade was killed while `down` waited for a program. The mount's cached writes were lost, and `down` reported success.

**Cause.** `Shutdowns::await_step` took a hang-up or a timeout for the end of the step.

**Fix.** A blade that has begun its shutdown and does not report both steps is named in an error, by `down`, `restart` and a foreground `up`.
So is one that never answers. A paused blade is excepted only if a controller replica says that it has been declared dead: its tasks had failed before, and it exits as it resumes.
The first fix excepted every paused blade, which hid a crash in its flush (`MODE=paused`).

**Cost.** A paused blade is resumed up to 0.4 s later. **Test.** `testing/regressions/operator/down-ignores-a-processor-that-dies.py`.
