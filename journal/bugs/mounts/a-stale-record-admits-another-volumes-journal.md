# A stale record admits another volume's journal (a-stale-record-admits-another-volumes-journal)

Found by a model tester.

**How it showed.** A reader of a mapped SQLite database was killed in WAL mode. A volume of another rack or tenant was then written at the same path, and its writer was killed. The first database got the second's rows, and the second lost a commit.

**Cause.** `note_journal` takes any journal that it finds for the volume's own if the volume has a record of that place. A writer clears rival records only within its tenant and rack.

**Fix.** See [the label](two-databases-shared-a-journal.md#a-hole-in-that-fix).

**Test.** `testing/regressions/clients/a-stale-record-admits-another-volumes-journal.py`.
