"""A program waits in a blocking `writev` of 1 MiB to a socket, and the kernel swaps its vector out. A signal that it ignores
(SIGWINCH) must not cut the call short. CONTROL=1 leaves swap off."""
# id: stock-1 at 27a980e6
# guest only: it needs swap, or the controllers of cgroup v2

import signal

from harness import PagingRack, main, need
from swapping import play, prepare_guest


def test():
    prepare_guest()
    with PagingRack("--processors", 1, "--memory", 2, "--storage", 0) as rack:
        program = rack.build("idler.c")
        native, paged = (play(rack, program, "gathered_write", cap, [signal.SIGWINCH]) for cap in (None, "8MiB"))
        need(native == "right", f"natively it said {native!r}")
        return paged != "right", f"the program said {paged!r}"


main(test)
