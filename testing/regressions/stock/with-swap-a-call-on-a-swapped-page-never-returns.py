# variants: MODE=page_map MODE=ring
"""A program idles, and the kernel swaps its local pages out. A read of one through `/proc/self/mem` must then return. So must a read of
`pagemap` into such a page (MODE=page_map), and `io_uring_setup` with its parameters in one (MODE=ring). CONTROL=1 leaves swap off."""
# id: stock-3 at 27a980e6
# guest only: it needs swap, or the controllers of cgroup v2

from harness import MODE, PagingRack, main, need
from swapping import play, prepare_guest


def test():
    prepare_guest()
    with PagingRack("--processors", 1, "--memory", 2, "--storage", 0) as rack:
        program = rack.build("idler.c")
        native, paged = (play(rack, program, MODE or "own_memory", cap, seconds=12) for cap in (None, "8MiB"))
        need(native == "right", f"natively it said {native!r}")
        return paged != "right", f"the program said {paged!r}" if paged else "the call had not returned after 12 s"


main(test)
