# `down` exited with 0 after a processor blade died in its shutdown (services-1)

A model tester suspected it by reading. A model reproduced and fixed it.

**How it showed.** A mount's processor blade was killed while `down` waited for a program. The mount's cached writes were lost, and `down` reported success.

**Cause.** `Shutdowns::await_step` took a hang-up or a timeout for the end of the step.

**Fix.** A blade that has begun its shutdown and does not report both steps is named in an error, by `down`, `restart` and a foreground `up`.
A blade that was paused when the command began is excepted: it may have been declared dead long before, and then exits as it resumes.

**Cost.** None. **Test.** `testing/regressions/operator/services-1-*`.
