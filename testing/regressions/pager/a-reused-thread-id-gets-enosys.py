# id: pager-13 at 0ef09670
"""A process exits while its other threads are being borrowed. Under the gate, a later process of the task that gets one of their ids
has a call fail with ENOSYS, with no debugger and no message. With CONTROL=1 the first process joins its threads."""

from scene import play

play("reuse-thread-ids", 90)
