# An old seal admits any journal (an-old-seal-admits-any-journal)

Found by a model tester.

**How it showed.** A rack accepted a loss of its log. A volume that was made afterwards was taken back to a snapshot, and got the write-ahead log of the deleted one.

**Cause.** After a seal, `note_journal` takes any journal that no record claims. That never ends, and covers volumes that the log cannot have forgotten.

**Fix.** A seal's doubt now covers only the volumes that it found, and a journal's label names its volume.

**Test.** `testing/regressions/clients/an-old-seal-admits-any-journal.py`.
