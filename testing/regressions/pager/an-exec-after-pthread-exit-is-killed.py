# id: pager-5 at 0ef09670
"""A process's first thread calls `pthread_exit`. Another maps shared memory, which has the process traced, and calls exec. Under the
gate the new program is killed 10 s later, and `run` never exits. With CONTROL=1 the first thread stays."""

from scene import play

play("exec-after-first-thread", 25)
