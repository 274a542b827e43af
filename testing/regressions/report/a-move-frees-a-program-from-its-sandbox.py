"""A service confines itself with Landlock, so that it can make no file. After a move, which reports success, it can: the root program is out of its sandbox.
With MODE=guards, a mapping that `mseal` had sealed can be made writable, and a thread has lost its choice of cores and its timer slack.

CONTROL=1 does not move."""
# id: report-11 at 27a980e6
# variants: MODE=guards
# one way: a movable service is always traced

from harness import MODE
from moved import check, run

run(lambda: check(MODE or "sandbox"))
