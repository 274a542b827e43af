# id: pager-7 at 0ef09670
"""A process moves its heap with `prctl(PR_SET_MM_MAP)`, and calls `brk`. Every remote page between the old heap and the new one then reads
as zeros. CONTROL=1 leaves out the `prctl`. A refusal of that call passes."""

from scene import play

play("move-heap")
