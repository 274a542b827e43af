# id: gate-7 at 0ef09670
"""A process forks while it is small, and then grows beside a busy one. It waits for a turn for about 19 s, though a process that has
forked is promised never to. With CONTROL=1 it forks after it has grown."""

from scene import play

play("forked_turns.c", "early-fork", cap="32MiB")
