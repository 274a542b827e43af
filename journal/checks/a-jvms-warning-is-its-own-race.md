# A JVM's warning is its own race

About one in 75 traced JVMs that started together said on stdout that its `hsperfdata` file "is locked by another process", and [no native one did](../measurements/the-pool-with-turns.md#one-answer-differed).
A model checked whether Fatewire keeps a lock alive after its `close`, as it can [after an exit](../bugs/fate/a-lock-outlives-its-process.md). It does not.

A JVM creates its file, and then locks it with `LOCK_NB`. Before that it sweeps the folder: it locks each file that it can, asks whether that process lives, and closes the file.
So a sweep can take a neighbour's lock between the neighbour's `open` and its `flock`.

A preloaded library timed each `flock` and `close` of those files in OpenJDK 17. `java -version` started twelve at a time on four busy cores, with the checked build of 3886825a.
A refusal counts as explained if it overlaps another JVM's hold of that very file, from the entry of its `flock` to the return of its `close`.

| Way | Starts | Warnings | Explained | Sweeps that got a lock | Their median hold |
| --- | --- | --- | --- | --- | --- |
| Native | 2,400 | 1 | 1 | 24 | 16 µs |
| Through the gate | 924 | 0 | | 3 | 48 µs |
| Traced | 960 | 19 | 19 | 144 | 252 µs |
| Under `strace -f --seccomp-bpf -e trace=openat,close`, without Fatewire | 1,896 | 24 | 24 | 200 | 91 µs |

Every refusal came while another JVM had yet to return from its `close`, and the warning shows natively too. The tracer widens both halves: the creator stops after its `open` with `O_RDWR`,
and the sweeper stops before its `close`. The first stop [finds a server's device](../bugs/pager/three-late-looks.md), and the second [keeps a blocked call's file](../decisions/the-tracer-has-a-lookout.md).
Each prevents a loss, so both stay.
