# Reads that do not pin

## The problem

`UFFDIO_MOVE` refuses a pinned page, but takes one to which the kernel holds a plain reference. Direct reads on network file systems, kernel TLS, and the devices of FUSE and its kin write through such references.
So the pager must know of each such descriptor before it is read. [Several routes](../bugs/pager/descriptors-that-crossed-the-tasks-edge.md) were seen only by a scan, up to a second late.

## What was closed

Four of them came from going by the mounts that `run` can see. It now goes by what the kernel has loaded, and judges a file by its kind.

| Route | Now |
| --- | --- |
| A descriptor from an unseen mount gets `O_DIRECT` later, from its sender | A file from a mount that neither the process nor the pager can see counts as a network file, unless it is on a disk or is a memfd. |
| A ring opens or receives one from an unseen mount | Rings are restricted whenever the kernel has such a file system, and not only when one is seen mounted. |
| A ring sends one away | `IORING_OP_SENDMSG` is forbidden there too. |
| The kernel loads the file system later, and it is mounted out of sight | Reclaimers watch `/proc/filesystems` in place of the mounts. |

A mount that comes later, on a kernel that already had its file system, no longer stops the paging of every process with a Unix socket.

libuv opens files through a ring with `IORING_SETUP_SQPOLL`, so by reading, the restriction broke Node's io_uring on such hosts. That set-up now fails, as it did for ordinary users before Linux 5.11, and libuv then uses threads.

## What is left, and why

An outsider can take a descriptor with `pidfd_getfd` and set the flag (trace-12), which needs the right to trace the task. A ring can bring a server's device, or a socket that the kernel decrypts.

| Option | Verdict |
| --- | --- |
| Evict nothing while any readable network file is open | It closes the first. But every program that reads its input from NFS would then keep all of its memory, and a large one would be ended when its host ran short. It also needs a stop at each `open`. |
| Forbid every ring to open, receive or set socket options | It closes the second, and breaks Node's io_uring and most servers that use a ring. |
| Evict nothing from a process that has a ring | Every Node process has one, and so do MariaDB and PostgreSQL. |
| Ask the kernel about references, by migrating the page as [for shared memory](paging-shared-memory.md#pins) | It is the only test that needs no descriptors, and `mbind` with `MPOL_MF_STRICT` did report a page that a pipe held. On a busy machine it took 0.9 ms for 16 pages and 2.4 ms for 256, at the median, which is several times an eviction. It is exact only once the page has left the program, and by reading it cannot then be put back: a move's target must belong to the caller's own userfaultfd. Waiting for the reference instead would deadlock with a read that needs the page. |
| Test for references by `MADV_FREE` and `MADV_PAGEOUT` | That destroys the page, so a write between the copy and the test is lost. |
| Look at the descriptors before each batch | It narrows the window to a batch, and costs a server with many descriptors more than the batch does. |

Neither route has a fix that leaves ordinary programs paged. Both keep their scripts, and the promises state the assumption. The fix belongs in the kernel, where these reads should pin their buffers, as FUSE's direct reads have since Linux 6.9.

**Test.** `descriptor-crosses-the-tasks-edge.py`, with mocks of the kernel's lists.
