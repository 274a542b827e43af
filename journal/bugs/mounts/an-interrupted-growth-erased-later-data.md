# An interrupted growth erased later data

A model found this by reading, and a model fixed it.

**Cause.** After a crash in a growth, the next mount zeroed all that followed the file system, or replayed a log from there. Anything could have stored raw data in that room meanwhile.

**Fix.** The header that points at the log has a digest of the whole room. The log is replayed, or the room erased, only if that still matches. Otherwise only the header goes, and each later growth refuses and gives the command that discards the room.

**Cost.** A growth reads back what it wrote. After a crash before the log was complete, the file system stays at its old size until the operator discards the room. A header of an earlier release has no digest, and its log is replayed as before.

**Test.** `growth::tests::data_that_was_stored_after_the_file_system_outlasts_an_interrupted_growth`.
