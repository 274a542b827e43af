# id: gate-8 at 0ef09670
"""Workers exit while their threads call MADV_FREE. A later process with shared memory gets such a thread's id, and is stopped and
continued in a `write`. The bytes that it had written arrive twice. With CONTROL=1 the workers join their threads."""

from scene import own_ids, play

own_ids()
play("ids.c", "write-twice", 100, cap="64MiB")
