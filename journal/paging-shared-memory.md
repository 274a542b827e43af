# Paging shared memory

## The problem

PostgreSQL held 403 MiB of shared anonymous memory under `--local 64MiB`, and `status` showed 13. Private memory has one owner and
one way in. Shared memory is a file, and a hole in it reads as zeros to anyone whose mapping is not registered, or who uses a descriptor.

## Two designs

Both were built as one small program, with the store on the same host and a server that sleeps. Three runs of each, in turn, on 64 MiB:

| Design | Evicting one dirty page, µs | A miss, µs | The exit of a child that maps it |
| --- | --- | --- | --- |
| **Holes in the file, and a userfaultfd in each process** | 10 to 11 | 74 to 84 | 6 to 12 ms |
| A file on FUSE, served by the pager | 89 to 98 | 79 to 80 | 100 to 115 ms, and all 64 MiB written |

With FUSE every access would come to the pager, even by a descriptor or from outside. But the kernel writes back the whole file at
each `munmap`, so every PostgreSQL connection would flush the buffers as it ends. Its invalidation ignores pins just as a hole does,
seals and System V segments cannot live on it, and an ordinary user cannot mount it. The program is in commit 5db3f56.

## The design

- **The file.** The stub makes each shared mapping from a descriptor that the pager sends it. The first version opened
  `/proc/PID/map_files`, which needs root, and PostgreSQL is seldom started as root.
- **Eviction** splices the victims into a pipe, punches the holes, and only then reads the pipe. The kernel clears every process's page
  tables in between, so no store is missed and no evictor is needed.
- **A fault** is translated by `PROCMAP_QUERY`, and the page is copied in through the pager's own mapping. So the pager follows no
  `munmap` or `mremap`, and an answer that is out of date can only fetch a page that nobody wanted. `pwrite` would be simpler, but
  a copy that is cut short publishes a page that is partly zeros.
- The table, the clock, read-ahead and the slots are those of private memory. A task without shared memory pays one load on a fault.

## Every way to reach the contents

| Route | Rule |
| --- | --- |
| Loads, stores, and the buffers of system calls | The thread waits on its userfaultfd. |
| `fork` | The kernel keeps the registration. The child's `maps` is opened before it runs. |
| A fork whose child is not paged, or cannot be inspected | Every page comes back first, and stays. |
| `exec`, exit, `munmap` of all or part, `mremap` that moves, grows or duplicates | Nothing to follow. Ten times a second the tracer looks for objects that nobody maps, while no `fork` or `mremap` is under way. |
| `remap_file_pages`, which makes an unregistered mapping | Every page comes back first, and stays. |
| `MADV_DONTNEED`, `mprotect`, guard pages | They change no contents. |
| `MADV_REMOVE` | No page comes or goes during the call. After a failure `smaps` says how far it got. By `process_madvise` it gets `EINVAL`, and by io_uring `EACCES`. |
| `mlock`, `mlockall`, `MAP_LOCKED` | A hole ignores locks, so the object stays local. |
| Huge pages | A hole in one is zeroed in place, under the pipe. Nothing is paged if the host allows them, and `MADV_COLLAPSE` keeps the object local. |
| Futex waiters | The kernel knows them by file and offset, so they outlast an eviction. |
| Futex calls | One that writes does not wait for a page, and any may get `EFAULT` if its page leaves during the lookup, as one did in 24,000 holes in a small test. Each call that is not private stops, and its pages are held until the thread's next. The newer calls have their flags in memory, and stop all eviction. |
| Robust lists and exit words | Brought in and held at the exit stop, like private ones. |
| `/proc/PID/mem` | Brought in and held for the task's own calls. Others get `EIO` on a hole. |
| `process_vm_readv` | It waits. |
| Pins: `O_DIRECT`, io_uring, `process_vm_writev`, `--map` | A hole ignores pins. The call that makes one possible stops all eviction first, for good. |
| Pins: devices, FUSE and other file systems that may read directly, registered memory | Checked at the mapping, at each `open` with `O_RDWR` and without `O_CREAT`, and twice a second. |
| Pins: an outsider's `process_vm_writev` | Its first fault stops all eviction. Without that, 6 of 1,233 writes of 16 pages were lost, and 32 of 112 of 512 pages. With it, none of 290,000 was. |
| Core dumps | Every page comes back first. |
| A memfd's `read`, `write`, `splice`, `sendfile`, `fallocate`, `ftruncate`, `lseek` and seals; its descriptor in a socket, in a ring or outside the task; a private, read-only, small or foreign mapping of it | All of them need the tenant's open file. The pager puts a `flock` on that, and maps another. Paging begins only when the lock has gone, and if nobody has opened the file again. |
| `/proc/PID/map_files`, and the pager's `/proc/PID/fd` | The pager has a lease, so `open` waits while every page comes back. If the task ends first, the file is cut to nothing. |
| `shmat` by an outsider; a segment that outlives its attachments or the task | Paging begins only when the kernel has forgotten the id. Until then no page has left. |
| `shmat` and `shmdt` by the task after that | They become `mmap` and `munmap`. With `SHM_REMAP`, or in a process that is not paged, every page comes back first. |
| A reader who holds on to a dead process's memory | Its userfaultfd stays open. After 10 s every page comes back, and it is closed. |
| The pager's death | The anchors keep the userfaultfds, so threads wait at the holes until they are killed. |

If a page is ever found in a hole that stands for a remote one, the task is ended with that cause.

The tests were run with each of nine mechanisms taken out in turn, and failed each time: reading after the hole is made, following
removals, following `mremap`, the lease, bringing a whole object back, holding single pages, keeping an object local, the memfd's lock,
and waiting for a segment's id. The rules for huge pages on the host, for a dead process's reader and for kernels before 6.11 have no test.

## What it costs

`scripts/bench-postgres.py --scale 20`, with four clients and runs of 2 s, on 14 cores with the rack. The native server takes 337 MiB.
Local memory is the kernel's count for the server's processes and the pager.

| Local | MiB, of the cap | Reads a second | Slowdown | TPC-B a second | Slowdown |
| --- | --- | --- | --- | --- | --- |
| Native | 337 | 33,600 to 36,600 | | 4,890 to 5,060 | |
| 50% | 152 to 165, of 168 | 15,800 to 17,200 | 2.0 to 2.3 | 3,510 to 3,760 | 1.3 to 1.4 |
| 25% | 82, of 84 | 8,580 to 8,990 | 3.9 to 4.1 | 2,860 to 2,940 | 1.7 to 1.8 |

Those are three runs at commit 45912ed, with `fsync` off. One run at an earlier commit gave 2.5 and 4.1 for reads, and 1.35 and 2.2 for TPC-B.

A futex call that is not private took 39 µs on a busy host, against 0.4.

## Why it is off by default

It was on at first, with the two ways of losing a write that are listed below. A default may not lose data, so it now takes `--page-shared`.
That also spares every other task the stops at futex calls and opens. We looked at two ways to close the gap for descriptors, and built neither:

- A second filter, installed when a process maps paged memory, could stop every `open` and `recvmsg`. A process that has dropped root without
  `no_new_privs`, as PostgreSQL has, cannot install one.
- No new pin can begin once the hole is made, so the pipe could be read only after every thread with a doubtful descriptor has been stopped once.
  That needs a look at every running thread for each batch. It is the next thing to try.

Neither covers a writer outside the task.

## What is left

- **Pins that the pager does not see can lose a write.** Those are an outsider's writes before its first fault, and a direct read through a
  descriptor that the survey has yet to find. We found no call that refuses a pinned shared page as `UFFDIO_MOVE` refuses a private
  one. Migration does, but new pins would have to be kept off until the hole is made, by write protection in every process. That was not built.
- A memfd whose descriptor stays open, as in QEMU, stays local. A filter cannot tell its `read` from others.
- A segment that keeps its id stays local, as with PostgreSQL's `shared_memory_type = sysv`. Nothing makes `shmat` wait. Cutting the
  segment's file would make it fail, which breaks programs that share on purpose.
- A lease holds an opener for only 45 s by default, so a task that is stalled for longer lets it see holes.
- Evicted shared pages do not go to the compressed cache.

## Wrong guesses

- We expected userfaultfd to cover System V memory. Registering an attached segment gives `EINVAL`.
- The first FUSE server was a thread of the process that mapped the file. When that process died, it waited for itself.
