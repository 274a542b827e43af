# A file with CRLF put data beside its volume (library-2)

Found by a model tester at 0ef09670, and fixed by a model.

**How it showed.** A multi-line command wrote to the folder `data\r`.

**Cause.** The parser keeps CRLF inside multi-line strings.

**Fix.** The one function that reads users' files turns CRLF into LF.

**Test.** `testing/regressions/library/a-crlf-file-puts-data-beside-its-volume.py`.
