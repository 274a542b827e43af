# id: pager-9 at 0ef09670
"""Pages that once were guard pages are used, given `MADV_FREE`, reclaimed by the kernel, and used again. The task is ended with 123.
With CONTROL=1 they never were guard pages."""

from scene import play

play("free-former-guards")
