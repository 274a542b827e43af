"""A service confines itself with Landlock, so that it can make no file. After a move, which reports success, it can: the root program is out of its sandbox.
With MODE=guards, a mapping that `mseal` had sealed can be made writable, and a thread has lost its choice of cores and its timer slack.

Promise (docs/moving.md): a move keeps the program as it was, and refuses what it cannot keep, as it does a seccomp filter.
Cause (read): CRIU saves neither, and crates/access/pager/src/trace/moving/departure.rs:45-58 has no obstacle for them. CONTROL=1 does not move.
"""
# id: report-11 at 27a980e6
# expected to fail: A root service is out of its Landlock sandbox. `mseal`, affinity and timer slack go too.
# loss: security
# variants: MODE=guards
# one way: a movable service is always traced

from harness import MODE
from moved import check, run

run(lambda: check(MODE or "sandbox"))
