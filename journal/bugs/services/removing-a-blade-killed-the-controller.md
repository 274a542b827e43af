# Removing a blade under a waiting service killed the controller (a regression from the fix of library-1)

Found by a model tester who read the fix, and fixed by a model before any release.

**How it showed.** Every replica panicked, and again at each replay.

**Cause.** The test for a taken port looked up the host of a part that had just been removed.

**Fix.** It allows for a missing part.

**Test.** `testing/regressions/services/removing-a-blade-under-a-waiting-service-kills-the-controller.py`.
