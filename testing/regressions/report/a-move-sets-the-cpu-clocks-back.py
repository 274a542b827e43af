"""After a move, the CPU clocks of the process and its threads go back to zero, so a time that is measured across the move is negative.

Promise (docs/moving.md): clocks "have all advanced by the pause". The manual names no exception.
Cause (read): the heir is a new process, and Linux cannot set those clocks. Saying so in the manual is a sound fix, after which this script can go.
CONTROL=1 does not move.
"""
# id: report-12 at 27a980e6
# expected to fail: A move sets a service's clocks of processor time back to zero, since Linux cannot set them.
# loss: a wrong reading of a clock
# one way: a movable service is always traced

from moved import check, run

run(lambda: check("cpu"))
