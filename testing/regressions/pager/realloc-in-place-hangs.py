#!/usr/bin/env python3
# id: pager-10
"""Two plain programs hang for ever after realloc has grown a buffer in place. No fault is injected.

"locked" calls mlockall and grows a buffer a few times. "file" unmaps a file and then grows a buffer past the cap into the
gap. With CONTROL=1 the first does not lock, and the second keeps the file mapped, so that its buffer moves."""

from harness import CONTROL, PagingRack, SetUpFailed, finish, main


def test():
    hung = 0
    with PagingRack() as rack:
        program = rack.build("grow.c")
        modes = ("unlocked", "file-kept") if CONTROL else ("locked", "file")
        if any(finish(rack.run(None, program, mode), 30)[0] != 0 for mode in modes):
            raise SetUpFailed("it fails natively; mlockall needs root")
        for mode in modes:
            status, output = finish(rack.run("64MiB", program, mode), 40)
            print(f"{mode}: {'HUNG' if status is None else status}:", *output.split("\n")[-2:], sep="\n    ")
            hung += status != 0
    return hung > 0, f"{hung} of 2 programs hung or failed"


main(test)
