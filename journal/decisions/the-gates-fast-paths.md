# The gate's fast paths

When the gate became the default, it was slower than the tracer for anything that makes processes or mappings. `testing/bench/bench-calls.py` showed git at 4.8 times its native time,
short processes at 4.8 and a server with a thread for each connection at 5.4, with nothing remote. The tracer gave 3.2, 3.2 and 4.2. Each memory call waited twice, and each wait
took four wake-ups: thread, porter, pager, porter, thread. A ptrace stop takes two.

The roofline is a call that does not wait: two runs of a BPF program, 0.1 to 0.3 µs. A wait with a pager on another core needs two transfers of a cache line and two `bpf` calls, perhaps 3 µs.
On a shared core it needs two context switches.

All figures are from eight cores of a machine whose other 24 were overloaded, and on which several other builds' gates were loaded. So even native system calls were about three times as slow as usual,
which flatters the ratios.

## Each change by itself

| Change | Before | After |
| --- | --- | --- |
| Small processes draw from an allowance, and their children are only listed | Short processes 4.8×; fork and exec 3,970 µs | 0.95×; 960 µs, as natively |
| They stay small when they make threads (measured together with the row above, and [off for a while](#threads-that-stay-small-were-off)) | git 4.8×; the server 5.4× | 1.13×; 0.96× |
| A paged thread waits only after `mmap` and `brk` | `mmap`, a touch and `munmap`: 303 µs | 171 µs |
| It does not wait to map a file read-only | 270 µs | 5.8 µs; natively 5.0 |
| It calls a polling pager through a mailbox | Map 223 µs; discard 307; a thread 1,120 | 75; 72; 425. The tracer: 226; 184; 522. |
| The pager stops polling after one slow yield; it and the porter ask for short slices. Beside a busy loop on each core: | Map 4,000 µs; discard 7,600; a thread 21,000; fork 39,000 | 650; 700; 3,400; 14,900 |
| The same, traced | 4,300; 4,500; 15,700; 72,000 | 480; 320; 1,470; 15,600 |

The last was a surprise. We had blamed the porter's two extra wake-ups, but a real-time porter gained at most a quarter. A pager that has yielded is runnable, so the next stop does not wake it, and it waits out
its neighbour's whole time slice. That had always cost the tracer as much.

## Processes that the pager never hears of

| Option | Verdict |
| --- | --- |
| Notices without waits, through the porter | Not built. Six wake-ups a process remain, which a full host pays for. |
| A ring of events that the pager reads in batches | Not built. Every handler would meet threads that have long gone, and the guard would have to replay the ring to know whom to stop. |
| **A table of the living** | Built. A child takes a slot at its birth and frees it at its end. Whoever clears the slot first, pager or child, decides whether the end is reported. |

A freeze sets a flag and then reads the slots. A birth fills its slot and then reads the flag. So each child is either summoned or waits at its birth. The guard does the same when the pager is held.

The charge is the kernel's own count of writable private pages, at its highest. So a reservation with `PROT_NONE` is free until it is made writable, and freed memory can be used again.

To page a process that has threads, the pager takes away their free passage, holds them, and waits until none is inside a memory call. We had first planned a *calm* state in the paging core instead,
in which a paged process's calls would only be logged while nothing was remote. That would have left the cost of first touches and of `munmap`'s events, which never being paged avoids.

## What went wrong

- **The stub landed in a hole that the program had just found free.** A test reserved 64 MiB, unmapped it, and attached a segment there. The reservation used to have the process paged, and now the `shmat` did.
  With `MAP_FIXED` the program would have replaced the stub. It now goes above all addresses that the kernel hands out.
- **A mapping that did not fit was charged until its process had been paged.** A task with a cap of 32 MiB reported a peak of 105. The gate now takes such a draw back.
- **The late answer to an [overdue](overdue-calls.md) entry released that thread's next wait,** if that one had come through a mailbox. A read of `/proc/self/mem` then failed in a stalled rack. An answer now names its call.

## Threads that stay small were off

An outside check of 053a41d1 found three faults that the suite and our own test had missed. Each showed in a process that already had threads when it was paged, so 167238a3 paged each process at its first thread again.
Once [those were mended](../bugs/pager/an-exec-beside-borrowed-threads.md), we undid that. By itself it took the server from 4.10 to 1.12 times its native time, and git from 1.29 to 1.22, in three alternating runs.

git still had 755 faults. `git grep` makes a thread for each of the machine's 32 processors, whose stacks are more than an eighth of 2 GiB. Under 4 GiB it took 1.06.
We did not give threads a larger share. It would only move the step to another cap, and untouched stacks would take room from the task's paged processes.

| While one thread has the process paged | What happened | The cause, by reading only |
| --- | --- | --- |
| Its limit on core dumps is above zero, so it is handed over too | A plain `mmap` failed with `ENOSYS`. | `resume_borrowed` waits for the space's owner after the stub has ended, and the stub's trap is then retried as the program's call. It should interrupt the thread, and wait at that stop. |
| Another calls exec | The new program stayed local. | The borrowed first thread ends unreported, so its errand and its record pass to the thread that takes its id. |
| Another calls `exit` | `run` hung. | Not known. It did not show in our one try. |

The first two turned out to be older, and to happen more rarely with the switch off. The first is now mended in that way: it showed in 2 of 5 runs of 60 rounds before, and in 0 of 5 after.
The other two are [mended too](../bugs/pager/an-exec-beside-borrowed-threads.md).

## Other processes

With one more copy of the gate loaded, a stranger's `getppid` took 90 to 160 ns longer, and a `futex` 220 to 325 ns, in three pairs of runs. The first is the cost of running two programs that return at once.
The rest of the second was two look-ups, which a thread with neither a seccomp filter nor `no_new_privs` now skips.

A porter's end used to walk the whole table, which has a bucket for every possible thread. It now does so only if members are left. An idle porter wakes every 10 s, and not twice a second. Neither was timed.

## What is left

- Even with that switch on, a threaded process is small only while its stacks fit: ten threads need a cap of about 1 GiB. One that is paged with several threads keeps its [relocated tables](relocated-tables.md) local.
- Where no core is spare, a wait still takes four wake-ups, and so a discard or a new thread costs twice what it does traced. A pager could answer FUSE itself, but with the device it could lock a bell's page for ever.
  An io_uring with fixed buffers would prevent that, but as we remember the kernel's code, FUSE refuses those. We did not try it.
- A paged process's fork takes 4 ms, most of it for an evictor that a child about to exec does not need.
- If `run` is not root, each exec still waits, and is traced for a moment.
- The gate adds four threads to an idle task: the porter, its second thread, `fw-bells`, and one in the processor blade, which bounds how many porters a user can keep. Starting them adds about 4 ms to `run`.
  One porter for each blade would remove both costs, and would make its tasks share a fate.
