# id: pager-13 at 0ef09670
# expected to fail: A process exits while its threads are being borrowed. A later one with such a thread's id gets `ENOSYS` from `MADV_FREE`, with no debugger and no message.
"""A process exits while its other threads are being borrowed. Under the gate, a later process of the task that gets one of their ids
has a call fail with ENOSYS, with no debugger and no message. With CONTROL=1 the first process joins its threads."""

from scene import play

play("reuse-thread-ids", 90)
