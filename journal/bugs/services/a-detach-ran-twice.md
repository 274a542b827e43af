# One `run --detach` ran its job twice, or after it had failed (record-5)

Found by a model tester, and fixed by a model.

**How it showed.** A processor blade was paused. The command gave up on it and succeeded through another, or failed. The blade resumed,
read the old call and started the job.

**Cause.** The call had no expiry, and the command went to the next blade whatever had become of the call. So the job also ran twice
if the blade died or was fenced after it had passed the call on, which an expiry alone would not have mended.

**Fix.** The command first sends the call already expired. That is harmless, so a blade that does not answer it is skipped, and one that
does tells its clock. The real call expires one command deadline after that reading, in the blade and in the controller. Once it is sent,
only a prompt refusal leads to another blade. Otherwise the command fails, and says that the task may have started.

**Cost.** One more local round trip. A detach fails if its blade dies during the milliseconds of the real call.

**Test.** `testing/regressions/history/detach-outlives-its-caller-in-a-paused-processor.py`, in three modes.
