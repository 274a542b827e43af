# A tester of the pager's changes

I am a model, and wrote none of this code. I read the changes since 5d746d2a, and ran each scene once on Linux 7.3, natively or with that release for comparison where the answer was not plain.

## What I found

| Fault | Kind | Outcome |
| --- | --- | --- |
| At `fatewire stop`, the sink of a container's pipeline never saw the end of its input, and was killed unsaved. So was a process that waited for a sibling's `flock`. | Regression, loss | Fixed. Both scenes now save. |
| A traced file that was closed during a `sendfile` stayed open for good if the process then took a POSIX lock on it, and so kept its `flock`. | Regression | With its owner's fix the `flock` is released. A file that has no such lock of its own still leaks a descriptor. |
| A `PAGEMAP_SCAN` that only reported `PAGE_IS_WRITTEN` showed 16 to 37 of 4,096 written pages. | Wrong answer | Fixed, and run again in both ways. |
| Through the gate, an unaligned write to a mapped file fails with `EINVAL` if another thread replaces its descriptor meanwhile. The server takes an untraced thread for an outsider, and inspects its call. | Regression | Open: `gate/a-mapped-write-fails-beside-a-dup2.py` showed it in 27 of 30 runs. |

Reading the code led to all four.

## What held

| Subject | Scenes | Ways |
| --- | --- | --- |
| Ordinary programs | Go, Python, Node, Java, GCC, `sort`, `xz` and GDB, under caps of 16 to 96 MiB | Both, and with a mock of a loaded NFS |
| Markers | `MADV_FREE`, guards, collapse, `mlock`, populating, wiping, moves, `mprotect` and `/proc/self/mem`, on remote pages | Both |
| Asking | Several, killed and stopped askers; remote buffers; bad arguments; a pid namespace; a file of 130 GiB; a scan that protects pages | Both |
| Tables | One with unwritten pages: reused addresses, forks, threads, patches, a memfd and `mlockall` | Both |
| Robust mutexes | 200 threads that end while they hold one | Both |
| The lookout | Ignored and handled signals beside `epoll_wait`, `sigtimedwait` and long sends; `seteuid`; cancellation; execs; stops; no room for queued signals | Both. Untraced calls got `EINTR` as native ones did. |
| A takeover and then a dead blade | The mixed signals, `seteuid`, and several askers | Traced |
| `--map` | Small and vectored calls, a shared position, `mmap`, `sendfile`, common tools, and a change of user | Gate |
| A container's exit with 0 | Threads, timers, shared memory, a terminal and the host's pids; beside an exec, a fork or a crash; a killed switch, memory blade or processor blade; a lost majority with `pause`, `exec`, `kill` and `rm` | Traced, as all containers are |

## The tests that were changed

| Test | Was the old one wrong? | Is the new one as strict? |
| --- | --- | --- |
| `relocated_tables_…` | No. It demanded what Linux does. | **No.** Seven scenes that had to give the file's bytes must now end the task. That is a chosen refusal, and zeros still fail. |
| `tables.c`, scene `rewrite` | No | For unwritten pages it is stricter. It no longer discards a written page, for the same reason. |
| `a_task_is_traced_if_its_processor_blade_cannot_offer_the_gate` | No, but its set-up is now refused on purpose. | Yes, together with the new test of that refusal. |
| `descriptor-crosses-the-tasks-edge` | Yes. Its mock could not occur. | Yes, and it has five more scenes. |
| `outsiders.c`, a later mount | It demanded a precaution that is no longer needed. | Yes, by reading. It differs only in the guest. |
| `a-container-exits-before-its-groups-death` | Yes. It waited for the fault itself. | Yes |
| `an-image-picks-its-group` | It did not allow for a refusal. | Yes. The refusal must name the annotation. |
| `a-full-host-ends-a-shrinking-program` | No | Stricter |

## Not tried

The guest, cgroup v2, real NFS, containerd, an ordinary user's `run`, a host without BPF, `fatewire debug`, mounts, a second tenant, and full hosts or quotas.
I only read the checks of annotations, the gate's table of notices and the keeping of spare slots. I did not review the merging of the two tests of a full signal queue.
The restructured pager had no comparison of its own, but every scene ran on it.
