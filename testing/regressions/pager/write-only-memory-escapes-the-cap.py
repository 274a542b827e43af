# id: pager-14 at 0ef09670
"""Memory that is mapped with PROT_WRITE alone is never evicted, and nothing is said. With CONTROL=1 it also has PROT_READ."""

from scene import play

play("write-only", 80)
