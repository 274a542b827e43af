# An exec beside borrowed threads

An [outside check](../../checks/an-outside-check-of-the-gate-direct-access-and-backups.md) found that an exec beside a growing thread could leave the new program local or `run` hanging, and that an exit could hang it too.
We let threads stay small, which widens those moments, and added five scenes to `turns.c`. At each hang we read the kernel's stacks and a log of every stop. The two symptoms had five causes.

| Cause | Seen as | Remedy |
| --- | --- | --- |
| The kernel reports no end for a traced first thread that an exec kills, and the gate none for a lent one. Its errand passed to its successor, which then counted as seized. | The new program stayed local, in 1 of 2 runs. | A wait under a new id ends the old owner's records. |
| `PTRACE_SEIZE` waits for a lock that the exec holds, while the exec waits for the tracer to reap its threads. | `run` slept in `ptrace_attach`, in 4 of 4. | The thread is detained in the gate, and seized if the exec fails. Every exec beside other threads now waits at its entry, so that the pager knows of it. |
| A newcomer was killed in a wait before the pager had met it. So its end went unreported, and its wait made a record that stayed. | `run` outlived its program, in 11 of 16. | A stranger's wait is dropped. |
| An exec that kills other threads lost its own thread's `PTRACE_INTERRUPT`. | A process that was being handed over got `ENOSYS` from its loader's `mmap`, and crashed. | It is interrupted again after its exec. |
| An evictor's launcher counted as a process that shares the memory, when a thread was killed in a discard. By reading, so did a first thread's deputy. | The task was ended, in 1 of 2. | Neither counts. |

Two more were found by reading, and never seen. The pager could lend the successor in place of the first thread, so the gate now lends only a thread that is in a tracing stop.
And a traced successor's stop could overtake the notice of the first thread's end, so it is put off until then.

| Option for the deadlock | Verdict |
| --- | --- |
| Hold the exec until no thread is borrowed | Not built. Threads that call `MADV_FREE` in turns would starve it. |
| Hold every other thread's stops during an exec | Not built. A thread at the exit from a discard holds up faults that the exec may need. |
| **Put off only the seizing** | Built. Callers see a thread that is slow to stop. |

Our first version hung in 2 of 140 runs. It held a detained thread at any wait, even at the entry to a discard, and it counted a traced exec that was itself waiting for that discard.

## The launcher's zombie

If an exec killed a thread that was starting an evictor, the new program had the launcher for a child, which a wait with `__WALL` or `__WCLONE` met. We had thought that only the gate allowed it.
The script `an-exec-inherits-an-evictors-launcher` showed it in both ways, in 17 and 1 of 60 rounds.

An exec now waits at its entry for a launch, and a launch for an exec that has begun. A space has only one launch, so neither starves. Both close files, and so can need a FUSE server on the other's thread. After 5 s they therefore go on, and the zombie can then still be left.
