"""An event loop ticks on a periodic timerfd, every 20 ms. After a move that reports success the timer never fires again, so the loop hangs.
With MODE=oneshot, POSIX timers that expire during the dump never send their signal.

Promise (docs/moving.md): "timers, signals" are the same after a move.
Cause (read, in CRIU's known behaviour): a periodic timerfd that has expired is set again only when it is read, so until then it shows no time left.
The program is parked before the dump, so that holds for every period shorter than the wait, and CRIU restores a zero `it_value`, which disarms it.
CRIU also reads pending signals before it reads timers, so a one-shot timer that expires in between is in neither image.
Nothing in crates/host/checkpoint/src/survey.rs:141 or criu.rs:103 refuses or mends either. CONTROL=1 does not move.
"""
# id: report-6 at 27a980e6
# expected to fail: A periodic timerfd never fires again. Five to seven of 40 one-shot timers lose their signal.
# variants: MODE=oneshot
# one way: a movable service is always traced

from harness import MODE
from moved import check, run

run(lambda: check(MODE or "tick", moves=3))
