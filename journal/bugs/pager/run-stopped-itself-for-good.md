# `run` stopped itself for good (paging-2, paging-6)

Found by a model tester and fixed by a model. Both came from [the fix of fate-3](a-stopped-run-left-its-program-running.md).

**How it showed.** `run` stopped when the lease lapsed while its program alone was stopped (paging-2). A SIGCONT to a stopped job was lost if it came just after the timer had woken `run` (paging-6).

**Cause.** The timer's signal was taken as proof that the whole job had had SIGSTOP, but it also fires at a `run` that is running. And a stop signal discards a pending SIGCONT.

**Fix.** `run` stops again only if it was absent from 50 ms before the timer until it fired, and the program's stop came after that absence. It raises a blocked SIGTSTP, checks that the program has no
SIGCONT pending, and then unblocks it. A later SIGCONT discards the SIGTSTP. Never stopping again would be simpler, but a shell that believes a job to be running sends no SIGCONT for `fg`.

**Cost.** In an orphaned process group, which has no shell, SIGTSTP does nothing, so `run` stays awake beside its stopped program.

**Tests.** Both scripts, and `sigstop_to_the_whole_job_lasts_beyond_the_lease`.

## Absence was not proof

The script record-6 failed once in a full CI: "the program stayed stopped after SIGCONT". We first suspected dozing, but that begins only after 2 s. Reading found two real ways for `run` to stop with a program that was stopped alone:

| Cause | Fix |
| --- | --- |
| `run` was absent when its timer fired, for any reason. | The guard is in the job's process group. `run` now stops again only if it finds the guard stopped too. |
| The job got a SIGTSTP that the stopped program ignores. A traced one shows that only once it runs. | `run` reads the signal's action. |

The script `run-stops-with-a-program-that-was-stopped-alone` shows both on 70d4aa69. With proof in hand, `run` also no longer forgets after 50 ms that the job was stopped. At a load of 200 it had once stayed awake, we think for that reason.

Neither was probably the CI's failure. With 48 copies of the scene on one core, 20 runs hung, before and after those fixes, and in each both `run` and the program were asleep and not stopped.
The program was Python in `time.sleep`, and was to exit in a handler. A signal that comes after the kernel has set up the sleep's restart, and before the call is made, only sets Python's flag, and the sleep goes on.
With no Fatewire at all, SIGSTOP, SIGCONT and SIGUSR1 left it asleep in 5 of 3,802 tries. The program now waits with `sigwait`.
