# Paging under stock seccomp profiles

## The problem

The stub makes an io_uring to keep the userfaultfd alive, and the evictor makes a userfaultfd for its staging area. Podman's and containerd's profiles forbid both calls, so a container stayed local.
Under runc with Podman's profile and a cap of 64 MiB, a Python program had 576 MiB local. It now has 66 MiB, and its own two calls still fail.

## Options

| Option | Verdict |
| --- | --- |
| The pager makes the ring, and sends it | That was the first plan. The kernel does not pass rings over sockets. |
| `SECCOMP_IOCTL_NOTIF_ADDFD` to place the ring | It takes the one listener that a process may have. |
| An AIO poll as the anchor | A fork does not inherit it, and each exit would wait for a grace period. |
| `PTRACE_O_SUSPEND_SECCOMP` | Only for root, and only if `run` has no filter itself. |
| Allow the two calls when they carry the stub's mark | Any program can pass the mark. |
| **A copy of the filter sends marked calls to the tracer** | Chosen. The tracer knows whether a thread is in the stub, and at which step. |

Only the last was built.

## What the program must not gain

The stub is in the program's memory, and while it attaches it holds `/dev/userfaultfd`, which gives more than the forbidden call does.

| Route | Rule |
| --- | --- |
| The ring | It is made disabled, and the tracer checks that. |
| Another process overwrites the stub | Each of the stub's calls stops. It may use only descriptors that it made, and must close them. |
| A thread or a process shares the table of descriptors | The device is not lent. |
| `pidfd_getfd` | It fails. Checking its target would race with the program's other threads. |

A program that overwrites its launcher or its evictor can still use that one's userfaultfd, which is limited to faults from user mode. No code that runs in the program's memory can be kept from it, so [it is confined](confining-the-evictor.md).
