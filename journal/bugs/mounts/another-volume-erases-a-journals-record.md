# Another volume erases a journal's record (another-volume-erases-a-journals-record)

Found by a model tester.

**How it showed.** A writer of a mapped SQLite database was killed, and its folder was renamed. Another volume was written at the old path. A clone of the first then lacked its last commit. 0.7.0 refused that clone.

**Cause.** `note_journal` removed the records of other volumes at a place where a writer has found no journal, though the journal may only have moved.

**Fix.** That removal is deleted. The label beside a journal already keeps a stale record from admitting another volume's.

**Test.** `testing/regressions/clients/another-volume-erases-a-journals-record.py`.
