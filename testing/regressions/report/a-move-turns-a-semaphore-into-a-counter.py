"""An eventfd with EFD_SEMAPHORE holds five tokens. After a move the first read takes all five, so the other four waiters would hang.
With MODE=disarmed, an EPOLLONESHOT entry that a worker has taken reports a hang-up to another worker.

CONTROL=1 does not move."""
# id: report-9 at 27a980e6
# variants: MODE=disarmed
# one way: a movable service is always traced

from harness import MODE
from moved import check, run

run(lambda: check(MODE or "semaphore"))
