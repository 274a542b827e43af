"""A thread holds two robust mutexes. The older one's page has gone remote, and the kernel has swapped the newer one's out. When the
thread ends, the older mutex stays locked for good: it gives EBUSY, and not EOWNERDEAD. CONTROL=1 leaves swap off.

Promise (docs/compatibility.md): a program gets its native answers, and a thread's robust mutexes are fetched before it ends.

Cause (read): `read_kept` in crates/access/pager/src/trace/memory/kept.rs:147 takes a page that is not present for a file's page, and
does not read it. So the walk in `prepare_exit` (line 118) stops at the mutex in swap, and does not fetch the remote one behind it.
The kernel gives up there.
"""
# id: stock-4 at 27a980e6
# guest only: it needs swap, or the controllers of cgroup v2
# expected to fail: A dead thread's robust mutex stays locked for good.
# loss: wrong answer, hang

from harness import PagingRack, main
from swapping import play, prepare_guest


def test():
    prepare_guest()
    with PagingRack("--processors", 1, "--memory", 2, "--storage", 0) as rack:
        paged = play(rack, rack.build("idler.c"), "robust", seconds=20)
        return paged != "right", f"the program said {paged!r}"


main(test)
