# The seven open losses

A model went through the README's seven ways of losing data or answering wrongly once more, and read the code of the last two. One had a fix, which left a narrower window. Three cases had no script, and now have one.
The scripts are in `testing/regressions`, and are expected to fail.

| Loss | Scripts | Why it stays | The default |
| --- | --- | --- | --- |
| An NBD write that was given up lands later | `clients/a-write-given-up-in-a-short-outage-lands-later` | [NBD has no sessions](../decisions/fencing-an-export.md#what-has-no-fix), and a closed connection looks like a quiet one. | Longer outages are caught. Closing a connection whenever another comes would break shared disks, and clients with several. |
| An outsider makes an NFS descriptor direct | `tracer/outsider-makes-a-descriptor-direct` | The task does nothing at which to stop it, and [the kernel does not pin the buffer](../decisions/reads-that-do-not-pin.md#what-is-left-and-why). | The outsider needs the right to trace the task, with which it could write its memory anyway. |
| A ring brings a FUSE device or kernel TLS | `pager/a-ring-brings-a-device-unseen` | A linked request can read [before any result shows](../bugs/pager/three-late-looks.md). | Every system call that brings one is checked, and a scan finds the rest. Anything stricter ends paging or rings for Node and most databases. |
| A dead mount answers programs outside `run` | `clients/dead-mount-answers-through-what-is-open`, `dead-mounts-pages-outlast-another-hosts-write`, `dead-mounts-folder-outlasts-another-hosts-write` (new), `mount-without-any-blade-answers` | [ext4 answers from its cache](../bugs/mounts/dead-mount-answered-from-its-caches.md#open-access-8b) after its shutdown, and only a living process can shut it down. | A command that would write on that host is refused. The safer ways kill programs that never joined the rack, or need an operator after each loss of a host. |
| `pagemap` misses a page that is leaving | `pager/pagemap-misses-a-page-for-an-outsider`, `pagemap-misses-a-low-page-that-is-leaving` | No call [turns a page into a marker in one step](../decisions/remote-pages-show-as-swapped.md#the-gap), and an outsider's read cannot be held. | The gate, which `run` prefers, is exact for the task's own reads. |
| Without the gate, a call is cut short, or resumed on another file | `tracer/an-ignored-signal-tears-a-write-to-a-terminal`, `a-resumed-call-races-with-a-rings-close` (new) | [Ptrace wakes a thread for ignored signals](../decisions/the-tracer-has-a-lookout.md#what-has-no-fix), and a restart looks its descriptor up again. | The gate has neither. A resumed call whose file is seen to have gone fails with `EBADF`. |
| A dead process keeps a shared robust mutex | `pager/a-crowded-process-keeps-its-shared-mutex` (new) | Locking takes no system call, and the kernel [waits for no page at a death](../bugs/pager/a-killed-task-kept-its-mutex.md). The README's case, which needed no race, is fixed. | Every list that the pager has seen in use stays local. |

Later, [the first was fixed](../decisions/a-write-proves-that-its-client-is-there.md), and so were [two of a dead mount's four cases](../decisions/a-dead-mounts-holders.md).

Four parts were open for their cost, and not for want of a way. None of these had been built:

- A traced read of `pagemap` below 64 TiB would be exact with a stop at every `pread` and `lseek`, of any file.
- A resumed call on a pipe or a socket would be exact on a second descriptor.
- A BPF security hook might refuse lookups in a dead mount's open folders, on kernels that have those. It would not reach mapped pages.
- Holding every thread during each batch of evictions would close the mutex's window.
