"""A program waits in a blocking `writev` of 1 MiB to a socket, and the kernel swaps its idle pages out. A signal that it ignores
(SIGWINCH) then makes the call return a short count. Natively the call writes everything. CONTROL=1 leaves swap off.

Promise (docs/compatibility.md): a program gets its native answers, and a traced call is not ended by an ignored signal or a freeze.

Cause (read): `read_kept` in crates/access/pager/src/trace/memory/kept.rs:147 takes a page that is not present for a file's page, and
does not read it. A local page in swap is not present either. So `examine` (trace/blocking/finish.rs:94) cannot read the vector, and
the call is not resumed.
"""
# id: stock-1 at 27a980e6
# guest only: it needs swap, or the controllers of cgroup v2
# expected to fail: A blocking `writev` of 1 MiB returns 219,264 bytes. Natively it writes all.
# loss: wrong answer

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
