#!/usr/bin/env python3
# id: pager-6
"""A process that shares memory with its parent (CLONE_VM) is killed inside a growing mremap that changes nothing. The
parent later reads zeros in that block. With CONTROL=1 the helper is asked to stop, and is not killed."""

from harness import CONTROL, PagingRack, SetUpFailed, finish, main


def test():
    with PagingRack() as rack:
        program = rack.build("sibling.c")
        native, _ = finish(rack.run(None, program, 50, 1), 60)
        if native != 0:
            raise SetUpFailed("it fails natively")
        status, output = finish(rack.run("2MiB", program, 40, 0 if CONTROL else 1), 110)
        print(f"status {status}:", *output.split("\n")[-4:], sep="\n")
    return status != 0, f"status {status}, and {output.count('WRONG')} of 40 blocks were lost"


main(test)
