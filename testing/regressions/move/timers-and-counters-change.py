"""A service has timers and event counters, and moves. Each must be as it was, or the move must be refused.

CONTROL=1 moves nothing."""
# id: move-4 at 27a980e6
# one way: a movable service is always traced

from harness import main, own_network
from moves.servers import use_criu
from probes import try_all

# A timer may be late, but never early.
SET = "timer = libc.timerfd_create(time.CLOCK_MONOTONIC, 0); libc.timerfd_settime(timer, 1, struct.pack('4q', 0, 0, *divmod(due, 10**9)), None)\n"
CASES = {
    "early-timer": f"due = time.monotonic_ns() + 4 * 10**9; {SET}move(); os.read(timer, 8); answer(max(0, due - time.monotonic_ns()) / 1e9, 0)",
    "spent-timer": f"due = time.monotonic_ns(); {SET}os.read(timer, 8); move(); answer(is_readable(timer), False)",
    "disarmed-timer": f"due = 0; {SET}move(); answer(is_readable(timer), False)",
    "semaphore": "it = os.eventfd(5, os.EFD_SEMAPHORE); move(); answer((os.eventfd_read(it), is_readable(it)), (1, True))",
    "large-count": "it = os.eventfd(0); os.eventfd_write(it, 2**32 + 7); move(); answer(os.eventfd_read(it), 2**32 + 7)",
}

use_criu()
own_network()
main(lambda: try_all(CASES))
