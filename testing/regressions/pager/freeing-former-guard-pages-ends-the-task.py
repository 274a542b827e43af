# id: pager-9 at 0ef09670
# expected to fail: `MADV_FREE` on former guard pages ends the task once the kernel reclaims them. The fuzzer also got `EFAULT` from `FUTEX_WAKE_OP` and `EIO` from `/proc/self/mem`, only in runs with guard pages.
"""Pages that once were guard pages are used, given `MADV_FREE`, reclaimed by the kernel, and used again. The task is ended with 123.
With CONTROL=1 they never were guard pages."""

from scene import play

play("free-former-guards")
