"""An ordinary program that checks its own memory, and its forked children's, until stdin closes.

It prints `ok` and the time at which each round began, or `WRONG`. With `--spoil` it zeroes a page itself.
"""

import mmap
import os
import random
import select
import sys
import time

PAGE, PAGES = 4096, 6144


def main() -> None:
    memory = mmap.mmap(-1, PAGE * PAGES, mmap.MAP_PRIVATE)
    versions = [0] * PAGES
    pid = os.getpid()

    def image(page: int) -> bytes:
        return b"%010d%010d%012d" % (pid, page, versions[page]) * (PAGE // 32)

    def check(page: int) -> None:
        if memory[page * PAGE : (page + 1) * PAGE] != image(page):
            os.write(1, b"WRONG page %d\n" % page)
            os._exit(3)

    for page in range(PAGES):
        memory.write(image(page))
    if "--spoil" in sys.argv:
        memory[:PAGE] = bytes(PAGE)
    while not select.select([0], [], [], 0.005)[0]:
        began = time.time_ns()
        child = os.fork() if random.random() < 0.05 else None
        for page in random.sample(range(PAGES), 64):
            check(page)
            if child != 0 and page % 2:
                versions[page] += 1
                memory[page * PAGE : (page + 1) * PAGE] = image(page)
        if child == 0:
            os._exit(0)
        if child:
            os.waitpid(child, 0)
        os.write(1, b"ok %d\n" % began)
    for page in range(PAGES):
        check(page)


if __name__ == "__main__":
    main()
