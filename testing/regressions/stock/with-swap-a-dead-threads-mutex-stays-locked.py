"""A thread holds two robust mutexes. The older one's page has gone remote, and the kernel has swapped the newer one's out. When the
thread ends, the older mutex must give EOWNERDEAD. CONTROL=1 leaves swap off."""
# id: stock-4 at 27a980e6
# guest only: it needs swap, or the controllers of cgroup v2

from harness import PagingRack, main
from swapping import play, prepare_guest


def test():
    prepare_guest()
    with PagingRack("--processors", 1, "--memory", 2, "--storage", 0) as rack:
        paged = play(rack, rack.build("idler.c"), "robust", seconds=20)
        return paged != "right", f"the program said {paged!r}"


main(test)
