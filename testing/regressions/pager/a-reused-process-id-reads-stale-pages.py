# id: pager-12 at 0ef09670
"""A process exits while another of its threads is growing. Under the gate, a later process of the task that gets the same id reads
the old contents of pages that it has discarded, or has the task ended. With CONTROL=1 the first process joins its thread."""

from scene import play

play("reuse-ids", 90)
