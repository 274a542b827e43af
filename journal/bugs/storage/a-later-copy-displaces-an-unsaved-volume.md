# A later copy displaces an unsaved volume (a-later-copy-displaces-an-unsaved-volume)

Found by a model tester.

**How it showed.** A tenant had `db` and `db@later`, as after the restore of an incomplete backup. When `db@later` could not be read, `backup` erased its earlier copy, and `restore` gave that name the data of `db`.

**Cause.** `keep_earlier` drops each earlier volume that has the name of a new copy, without asking whether it was such a copy itself.

**Fix.** A new copy gets the first name that none of the tenant's present volumes has. It costs nothing.

**Test.** `testing/regressions/backups/a-later-copy-displaces-an-unsaved-volume.py`.
