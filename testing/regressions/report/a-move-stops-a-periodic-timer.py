"""An event loop ticks on a periodic timerfd, every 20 ms. After a move that reports success the timer never fires again, so the loop hangs.
With MODE=oneshot, POSIX timers that expire during the dump never send their signal.

CONTROL=1 does not move."""
# id: report-6 at 27a980e6
# variants: MODE=oneshot
# one way: a movable service is always traced

from harness import MODE
from moved import check, run

run(lambda: check(MODE or "tick", moves=3))
