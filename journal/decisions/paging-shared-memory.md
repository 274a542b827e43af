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
| Pins: direct I/O, devices, `vmsplice`, anyone's `process_vm_writev` | Victims are write-protected in every process and then checked for pins. See below. |
| io_uring, `--map` | The call that makes one possible stops all eviction first, for good. |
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

`testing/bench/bench-postgres.py --scale 20`, with four clients and runs of 2 s, on 14 cores with the rack. The native server takes 337 MiB.
Local memory is the kernel's count for the server's processes and the pager.

| Local | MiB, of the cap | Reads a second | Slowdown | TPC-B a second | Slowdown |
| --- | --- | --- | --- | --- | --- |
| Native | 337 | 33,600 to 36,600 | | 4,890 to 5,060 | |
| 50% | 152 to 165, of 168 | 15,800 to 17,200 | 2.0 to 2.3 | 3,510 to 3,760 | 1.3 to 1.4 |
| 25% | 82, of 84 | 8,580 to 8,990 | 3.9 to 4.1 | 2,860 to 2,940 | 1.7 to 1.8 |

Those are three runs at commit 45912ed, with `fsync` off. One run at an earlier commit gave 2.5 and 4.1 for reads, and 1.35 and 2.2 for TPC-B.

A futex call that is not private took 39 µs on a busy host, against 0.4.

## Pins

A hole ignores pins. A direct read or an outsider's `process_vm_writev` that has pinned a page goes on writing to it after it has left the file.

| Design | Result |
| --- | --- |
| Stop all eviction at each call that could lead to a pin, scan descriptors twice a second, and stop at an outsider's first fault (9bd383c) | No write of 290,000 was lost, against 32 of 112 without it. But an outsider's writes before its first fault, and a read through a descriptor that the scan had yet to find, were still at risk. |
| The same behind `--page-shared` (393c3d8) | A safe default, with the feature missing from it |
| Stop every doubtful thread once after the hole is made | Not built: it does not cover outsiders. |
| Asynchronous write protection, read back after the hole is made | Not built: it shows that a page was written, when it is too late to keep it. |
| **Blocking write protection, then migration as a test for pins** | No window is left. It replaced the scan, the outsider rule and the stops at `open`. |

No call reports a shared page's reference count. But the kernel migrates a page only if nothing else refers to it, and `mbind` with the default
policy and `MPOL_MF_MOVE_ALL` migrates every mapped page, even on a host with one node. A page whose frame number has changed had no pin.
In a C prototype on a busy host that cost 12 µs a page in batches of 64, and 6 in batches of 512. It needs privilege, so an ordinary user's pager asks its processor blade.

New pins must be kept off from the check until the hole is made. That takes write protection that blocks. The private userfaultfd has the asynchronous kind,
because that is the only cheap way to ask which mappings are registered, and the kind is fixed for a whole userfaultfd. So an address space
gets a second one with its first paged shared mapping. `fork`, `mremap` and `shmat` wait for the evictions under way, so that no unprotected mapping appears.

Both halves are needed. With either the check or the protection taken out, the tests of direct reads and of an outsider's writes both found a lost write,
the outsider's within seven rounds. The price, in one run of the benchmark above: reads 2.2 and 4.9 times slower than native at 50% and 25%, and TPC-B 1.6 and 2.3.

## What is left

- A memfd whose descriptor stays open, as in QEMU, stays local. A filter cannot tell its `read` from others.
- A segment that keeps its id stays local, as with PostgreSQL's `shared_memory_type = sysv`. Nothing makes `shmat` wait. Cutting the
  segment's file would make it fail, which breaks programs that share on purpose.
- A lease holds an opener for only 45 s by default, so a task that is stalled for longer lets it see holes.
- Eviction slows with the number of processes that map the memory, [about tenfold with 300](../checks/audit.md#findings).
- Evicted shared pages do not go to the compressed cache.

## Wrong guesses

- We expected userfaultfd to cover System V memory. Registering an attached segment gives `EINVAL`.
- The first FUSE server was a thread of the process that mapped the file. When that process died, it waited for itself.
- We wrote that no call refuses a pinned shared page, and made the feature an option. Migration was the call, and we had dismissed it as too much work.
- A page that had been found pinned was never tried again, because only unpinned pages counted towards an object's turn. The test of a pin that ends found it.
