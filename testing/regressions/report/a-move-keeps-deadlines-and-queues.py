"""The deadlines of timerfds and POSIX timers are the same after three moves. So are queues with MODE=queues, and waiting calls with
MODE=calls. CONTROL=1 does not move."""
# variants: MODE=queues MODE=calls
# one way: a movable service is always traced

from harness import CONTROL, MODE, expect
from moved import detach, movable_rack, move, outcome, run


def test():
    rack = movable_rack()
    detach(rack, rack.build("kept.c"), MODE or "deadline")
    expect("its moves", moves := move(rack, 3), 0 if CONTROL else 3)
    return outcome(rack, moves)


run(test)
