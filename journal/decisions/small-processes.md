# Small processes

## The problem

`./configure && make` of libltdl took 1.8 times as long under `run` as natively, with nothing remote: 18.7 s against 10.3.
It starts 2,586 processes, 1,402 of which exec.

## Where the time went

We ran the same build under a C tracer that only resumes each stop. Each figure is one run, on eight quiet cores.

| Tracer | Stops | Seconds |
| --- | --- | --- |
| None | 0 | 10.3, 10.5 |
| `run`, attaching at every exec | The next row's, and those of results and of the stub | 18.7 |
| Bare, with `run`'s filter and no stop for results | 42,000 | 12.3 |
| Bare, with only anonymous `mmap`, `brk`, `mremap` and clones | | 11.8 |
| Bare, with only `mmap` of 1 MiB or more, `brk` and `mremap` | | 11.0 |
| Bare, with `run`'s filter, waking each thread on the tracer's core | 42,000 | 10.4 |

So 6.4 of the 8.4 s were paging itself: the stub and the anchor, stops for results, fork events, and first touches through the
userfaultfd. The other 2 s were stops at 46 µs each, nearly all of it waking an idle core. Of the 31,000 stops for calls,
8,400 were `mmap`, 7,200 `mprotect`, 4,900 `brk` and 4,500 `wait4`.

## What we built

**A process is attached to only once it grows.** Until then the tracer adds up what it asks for, at the entry of each call, and
charges that to the cap. It never subtracts, since it does not see `munmap`. That errs on the safe side, and a process that churns
is only attached to sooner. Any call that is not on a short list attaches first, and starting a thread is such a call. So nothing else
runs in the address space while its mappings are read, registered and entered in the table, and late registration has no races.

We had feared that attaching would then fail where it could not before. A full table of descriptors is handled by lifting the
limit. A process that has forbidden inspection under an ordinary user's `run` could not have started an evictor either.

Each figure below is one run on eight quiet cores, over a native run of the same turn. `testing/bench/bench-tenants.py configure` runs the first job.

| | `./configure && make` | 2,400 tiny processes, eight at a time | `run -- true` |
| --- | --- | --- | --- |
| Attaching at every exec | 1.81 | 5.6 | 18.9 ms |
| Attaching once it grows, which ships | 1.28, 1.34, 1.34 | 2.5, 2.6, 2.9, 3.0 | 17.2 ms |
| That, and sharing the tracer's core | 1.21 | 4.5, 6.6 | |
| The same, only while at most four threads are not waiting for a child | 1.27 | 3.2, 3.4 | 17.6 ms |

The target of 1.2 is not met. What is left is the stops, for which the bare tracer already takes 1.19.

## What failed

We woke each small process on the tracer's core, pinned for just that moment, and had the tracer sleep there (`nearby.rs` in `0b266c1`).
The bare tracer had promised 1.0. But short parallel processes piled up on the one core before any looked busy, and the rule that
mended most of that left a gain of 1 to 5%, measured in different turns. We did not find out why the real tracer gains so much less than the bare one. It makes
more calls for each stop, and all of them are on the tenant's own core. A parent could also fork while it was pinned, and pass the pin on.

## What we did not build

| Option | Why not |
| --- | --- |
| A light filter for small processes, with the full one added at attaching | It gains 0.5 s of 12.3 in the table above. A process that has dropped its privileges cannot add a filter without `no_new_privs`. It was [built later](a-tracer-that-stops-less.md). |
| Synchronous seccomp notification | It would cover three quarters of the stops and is the next thing to try. But it takes the one listener that a process may have, and attaching needs a ptrace stop. |
| Keeping threaded processes small | Their other threads would all have to be stopped for the attach. Java and Go therefore gain nothing from this work. |
| Several tracer threads | A thread is traced by its parent's tracer, and cannot be handed over without running untraced. A storm of parallel short processes is still bound by the one tracer. |
