# id: pager-4 at 0ef09670
"""A paged process forks, and kills the child at once. After `waitpid` has returned, the child's descriptors stay open for 10 s, with
their locks. With CONTROL=1 the child is killed once it has begun to run."""

from scene import play

play("kill-new-child", 80)
