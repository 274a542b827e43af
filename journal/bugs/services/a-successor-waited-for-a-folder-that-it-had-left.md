# A successor waited for a folder that it had left (a regression from the fix of library-15)

Found by a model tester who read the fix, and fixed by a model before any release.

**How it showed.** After the old volume was deleted, or declared at another path, `apply` stopped the service, and the new one waited for good.

**Cause.** It inherited the folders, which the controller cannot check.

**Fix.** It inherits them only while it still needs every volume that the old one used.

**Test.** `testing/regressions/services/apply-stops-a-service-for-a-folder-that-it-has-left.py`.
