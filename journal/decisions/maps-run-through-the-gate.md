# Maps run through the gate

## The problem

A task with `--map` was always traced, so it had all of the tracer's differences even on a kernel with the gate. The reason was only that a few of its calls must be checked or refused.

## The decision

| Call | How it is checked |
| --- | --- |
| `copy_file_range`, `sync`, `syncfs`, io_uring's | The thread is borrowed. |
| `sendfile`, `splice`, `io_submit` | The process is handed over. |
| A private `mmap` of a file on FUSE | It waits in the gate, and is undone if the file is a mapped one. |

## What lost

- The first experiment borrowed the thread for every one of these. By reading, that is wrong for a call that blocks: a borrowed thread is woken by ignored signals, and is given back with its short count.
- Letting the thread go at the call's entry would avoid that, but `PTRACE_DETACH` leaves its signal flag set, so the call would end at once. This was not tried.
- The file's server could refuse a splice by looking at its caller. It would have to look at every aligned request too.

## Cost

The server knew the task's threads by tracing them. I first let it inspect an untraced thread like an outsider, and a tester showed that an unaligned write then failed beside a `dup2`.
It now reads the thread's ancestors from `/proc`, for each request that is not aligned to a page. That was not measured.
An ordinary user's `--map` sets `no_new_privs`, which the gate needs and which takes nothing away in that user namespace.
