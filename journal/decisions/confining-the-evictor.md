# Confining the evictor

An evictor shares its program's memory, so the program can overwrite its code. That left three ways out of a sandbox.

| Route | What it gave |
| --- | --- |
| The evictor installed its own filter, from that memory, after its launcher had got a userfaultfd. | A call that the program's filter forbids. A launcher could also offer a socket of the program's as its channel, over which the pager later sends `/dev/userfaultfd`. That was read, and not tried. |
| The evictor moved to the pager's cgroup, so that it would not be frozen. | Under cgroup v2, freedom from the container's limits on processes, devices and time. |
| The tracer knew a permit by the tag of its stop. | The kernel reports the newest filter's tag. A program that added a filter with the pager's ordinary tag could make a marked `userfaultfd` call, with no overwriting at all. |

The last is now judged by the call's number and mark.

## The filter

| Option | Verdict |
| --- | --- |
| Compare the filter in memory before and after the call | Another thread can change it and change it back. |
| Stop at each of the evictor's calls | Every eviction would wait for the tracer's one thread. |
| **The launcher confines itself first, and the tracer reads the filter back from the kernel** | Built. |

The filter leaves `close_range` to the tracer. At that stop the tracer compares the newest filter with its own, and then sees the call succeed. The launcher now has an empty table of its own and no call that could
reach the program. Only then does it get a channel, a userfaultfd and a child. That adds six stops to each evictor's start, whose time was not measured.

No more can be had. The evictor must hold a userfaultfd to move pages, and nothing can protect code from its own address space. The kernel shows a filter only to root, so another user's `run` takes the stop as proof.
Refusing to page there would cost every ordinary user's sandbox its cap, to keep that user's program from calls that the user may make.

## The cgroup

| Option | Verdict |
| --- | --- |
| A sibling cgroup with copies of the limits | It doubles them, and a device program cannot be copied simply. |
| A threaded subtree | A frozen parent freezes it too. |
| Never move it | A frozen child stalls its task again, and a paused container cannot shrink. |
| **Move it only when it has been silent for 20 ms and its cgroup is frozen, and move it back at the thaw** | Built. |

The first version's freezer has no limits, so there it still leaves for good. While it is out, its filter keeps it from devices and processes, and the tracer bounds its threads.
Its processor time is now its container's, so a throttled container also evicts more slowly.
