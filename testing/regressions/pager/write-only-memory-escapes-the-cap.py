# id: pager-14 at 0ef09670
# expected to fail: Memory with `PROT_WRITE` alone stays local: 64 MiB under a cap of 8, with no message. The manual says "whatever its protection".
"""Memory that is mapped with PROT_WRITE alone is never evicted, and nothing is said. With CONTROL=1 it also has PROT_READ."""

from scene import play

play("write-only", 80)
