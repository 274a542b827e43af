# A stopped `run` left its program running (fate-3, fate-k34)

Found by a model tester. A model fixed fate-3, and fate-k34 is open.

**How it showed.** `run` got SIGSTOP, and then its processor died. The program went on printing after its declaration, without limit.

**Cause.** Only `run` enforces the lease, and only the processor woke a stopped `run`.

**Fix.** While the program runs, a kernel timer is set to send `run` SIGCONT at the lease's end. It is unset while the program is frozen, so Ctrl-Z lasts.
If SIGSTOP went to the whole job, the woken `run` lets the program stop, freezes the rest, and [stops again](run-stopped-itself-for-good.md).

**Cost.** SIGSTOP to `run` alone lasts at most 0.5 s. An idle `run` wakes an eighth more often.

**Open.** SIGCONT does not wake a `run` that a debugger holds (fate-k34). The declaration then waits out the lease, and the program runs until the processor kills
`run`, about 6 s later. The processor could kill a `run` that is slow to confirm a hold. But a hold may be lifted, and on an overloaded host every `run` is slow, so that would
kill healthy tasks. Telling the two apart needs `/proc`, where a client can block the thread that sends heartbeats. It would not help while the processor is dead too.

**Tests.** The scripts `fate-3`, with `HOW=pause` too, and `fate-k34`, which is expected to fail.
