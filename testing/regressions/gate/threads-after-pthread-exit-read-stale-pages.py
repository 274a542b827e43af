# id: gate-1 at 0ef09670
"""The first thread calls `pthread_exit`, and each later one starts the next and ends. Under the gate the process then reads the old
contents of pages that it has discarded. With MODE=fork or MODE=allocate a thread does that in place of the discard.
With CONTROL=1 the first thread stays."""

from harness import MODE
from scene import play

play("threads.c", MODE or "discard", 80, cap="32MiB")
