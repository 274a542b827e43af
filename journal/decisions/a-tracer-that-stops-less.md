# A tracer that stops less

Kernels without the gate trace every program. With nothing remote, git, `grep -r` and short processes took 3.2 to 3.3 times their native time there, and a server with a thread for each connection 4.3.
A stop costs 20 to 40 µs, mostly to wake a core, so only fewer stops help. Many were needless. `close` and `sigaction` stop for the sake of other threads, `wait4` for reapers of evictors,
and `mprotect` and file mappings for paged memory. A [small process](small-processes.md) has none of those.

## A filter in two parts

A seccomp filter can be added, but not removed. So a task starts with a *light* filter, and a process *widens* it for itself and its later children. We had rejected that twice, because a process that has given up root
cannot add a filter without `no_new_privs`. The remedy is the gate's: widen just before it gives up root.

| It widens before | Why |
| --- | --- |
| It is paged, which includes its first thread, its own filter, and becoming a subreaper | Every stop then matters. |
| `setuid` and its kin, `capset`, `setns`, or a new user namespace | It could not afterwards. |
| A child with a new pid namespace, or with its descriptors | That child reaps, or shares. |
| A network socket other than for datagrams, or `recvmsg`; or if the task inherits such a socket | A `close` that lingers needs its shield. |
| A program that is left unpaged, or that follows one | The tracer does not follow those closely enough to choose the moment. |

The thread makes the call through the eight bytes in the vDSO with which attaching begins. The filter lies at the bottom of the first stack meanwhile, and both are put back. So widening does not page a process.
A shell that `runuser` starts still has cheap forks.

| Times native: median (worst) of three alternating runs of `bench-calls.py` on eight cores | git | `grep -r` | Short processes | The server |
| --- | --- | --- | --- | --- |
| 70d4aa69, traced | 3.20 (3.23) | 3.31 (3.33) | 3.29 (3.35) | 4.27 (4.63) |
| **With the light filter** | 2.18 (2.18) | 0.94 (1.05) | 1.74 (2.15) | 4.35 (4.50) |
| The gate, in the same runs | 1.19 (1.36) | 0.89 (1.06) | 1.03 (1.12) | 0.98 (1.18) |

## Traps

- **A child of `vfork` can have its parent paged,** and a filter does not reach the parent. Its discards would go unseen. So a thread that is paged and light is interrupted before it runs, and widens at that stop.
- **Root's program that is setuid to another user** loses its effective capabilities in the exec, with no call to stop at. It still has them in reserve, so the tracer raises one around the call, with all signals blocked.
- **An execute-only program** cannot be written to by an ordinary user's `run`. So only root's gets the light filter.
- **A 32-bit program that gives up root, or a security module that denies `CAP_SYS_ADMIN`,** still leaves no way but `no_new_privs`. The manual says so.

The calls that widen go on stopping afterwards. That adds one stop to each outgoing TCP connection. We timed neither that nor the widening itself.

## What is left, and why

A short process still makes about seven stops for calls, of which three are anonymous mappings, and about six for ptrace's own events. git's were `brk` (3,284 of 6,500), `mmap` (1,737) and, in threads, `close` (796).

| Option | Why not |
| --- | --- |
| Let small anonymous mappings and `brk` through | A filter cannot count, so the cap would be soft. |
| Let a paged process map files read-only, as the gate does | A filter cannot tell `/dev/zero` from a file. By reading, an eviction that was ordered for an earlier mapping could take a page from it. A light process has no evictor. |
| A third part, for paged processes with one thread | It would spare a compiler a few hundred stops, which is under 1% of its time. That was wrong for short compilers, and it was [built later](three-widths-of-filter.md). |
| Anything for the server | Each connection's thread stops at `clone3`, its birth, `close`, a discard, `exit` and its end. `close` is the only one that paging does not need, and it keeps [bytes from another client](../bugs/pager/bytes-went-to-another-client.md). In the pager's profile, waking the thread took 25%, and nothing else above 11%. |
| Containers | runc has threads, so it widens before the container begins. |

None of those was built. The script `small-processes-stop-at-every-close` has a scene for most rows of the first table, and for the first two traps.
