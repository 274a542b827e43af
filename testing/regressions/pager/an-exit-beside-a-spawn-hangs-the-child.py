# id: pager-11 at 0ef09670
"""A paged process exits just as another of its threads calls `posix_spawn`. The child then waits in `execve` for room that nothing
can make, since the evictor has been killed. With CONTROL=1 the exit comes a second later."""

from scene import play

play("exit-beside-spawn", 90)
