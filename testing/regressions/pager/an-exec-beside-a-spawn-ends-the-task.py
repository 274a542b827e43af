# id: pager-2 at 0ef09670
"""A process calls exec while one of its threads is in `posix_spawn` and another in `madvise(MADV_DONTNEED)`. Under the gate the
whole task is ended with 123. With CONTROL=1 no thread spawns."""

from scene import play

play("exec-beside-spawn", 80)
