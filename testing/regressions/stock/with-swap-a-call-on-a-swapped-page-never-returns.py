# variants: MODE=page_map MODE=ring
"""A program idles, and the kernel swaps its local pages out. Then it reads a byte of one through `/proc/self/mem`, and that call never
returns. Nor does a read of `pagemap` into such a page (MODE=page_map), or `io_uring_setup` with its parameters in one (MODE=ring).
CONTROL=1 leaves swap off.

Promise (docs/compatibility.md, docs/promises.md): a program gets its native answers, and nothing waits without saying why.

Cause (read): `Kept::bring_in` in crates/access/paging/src/memory/local.rs:39 waits until a local page is present, and asks the fault
server for it. That finds it local, so its fill fails (fault/server.rs:396), and nobody touches the page to swap it in.
"""
# id: stock-3 at 27a980e6
# guest only: it needs swap, or the controllers of cgroup v2
# expected to fail: A read of `/proc/self/mem`, a read of `pagemap`, or `io_uring_setup` does not return, and nothing says why.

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
