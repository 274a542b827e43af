# id: pager-10 at 0ef09670
"""A program turns on syscall user dispatch, as emulators do, and grows. The pager's code gets the SIGSYS while it is blocked, which
resets the program's handler, so the program dies of its next one. With CONTROL=1 it grows first."""

from scene import play

play("dispatch-calls", may_say_more=True)
