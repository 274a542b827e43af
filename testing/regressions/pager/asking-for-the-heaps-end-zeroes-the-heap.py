# id: pager-1 at 0ef09670
"""One thread grows the heap while others ask where it ends, with brk(0). Under the gate, remote pages of the heap then read as
zeros, and nothing is said. With CONTROL=1 the others call getpid. FATEWIRE_GATE=off holds too."""

import resource

from harness import CONTROL, PagingRack, finish, main, need

RIGHT = 0, "0 pages are wrong, of which 0 are zeros"


def test():
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    with PagingRack() as rack:
        command = rack.build("heap-end.c"), "getpid" if CONTROL else "ask"
        need(finish(rack.run(None, *command), 30) == RIGHT, "it fails natively")
        for attempt in range(1, 9):
            if (end := finish(rack.run("4MiB", *command), 60)) != RIGHT:
                need(end[0] == 1, f"the program ended with {end}")
                return True, f"in run {attempt}, {end[1]}"
    return False, "the heap was right in 8 runs"


main(test)
