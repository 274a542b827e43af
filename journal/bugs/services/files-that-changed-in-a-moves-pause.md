# Files that changed in a move's pause

Found and fixed by models.

**How it showed.** A service had a file of its host open, to which another program appended. Its move ended in a start with empty memory.
Reading for the cause found a wrong answer too: if a file of the same size took that path in the pause, the program went on reading the other file.

**Cause.** Two judges decided whether a file would do. The survey accepts the very same file whatever has happened to it. CRIU's restore wants the size and the mode
that it saved, but cannot tell one file from another, and opens it some tens of milliseconds after the heir has compared it.

**Fix.** The survey alone decides. The heir takes the sizes and the modes out of the image, and compares the files again once CRIU has opened them, before the program runs.
A file's birth is part of its identity, since a file that is deleted after the source's end leaves its inode's number to the next.

A second reader then saw that a working folder could be swapped in the same way. Within one host, the heir now requires the very same folders.

**Rejected.** Refusing a file that has grown lately: no look at the past covers the pause. Writing the present size into the image: it can grow again. CRIU has no option that skips the size.

**The rest of the kind.** We moved 33 programs, each with one odd descriptor or setting. Four lost their memory in the restore.

| It had | Now |
| --- | --- |
| A file in `/proc` of its pager, of a thread that had ended, or of a closed descriptor | Refused. The first check also refused `/proc/self/net/tcp`, whose link says `(deleted)` while it is there. |
| A process outside itself as a descriptor's owner | Open |

A file that is renamed, replaced or deleted after the last survey still costs the memory, as does a port that is taken. Only an heir that restores while its source can still resume would end that kind.

**Tests.** `a-growing-file-costs-a-move-its-memory.py`, `a-move-goes-on-in-no-other-folder.py` and `what-cannot-move-runs-on.py`. `a-file-that-goes-in-the-pause-costs-the-memory.py` has what is open.
