#!/usr/bin/env python3
# id: pager-8
"""Once the main thread has left by pthread_exit, io_uring_setup succeeds but gives a ring on which every io_uring_enter
fails with EBADFD. With CONTROL=1 the main thread stays."""

from harness import CONTROL, PagingRack, SetUpFailed, finish, main


def test():
    with PagingRack() as rack:
        command = [rack.build("leader.c", "-luring"), *(["stay"] if CONTROL else [])]
        if finish(rack.run(None, *command), 20)[0] != 0:
            raise SetUpFailed("it fails natively")
        status, output = finish(rack.run("8MiB", *command), 30)
    return status != 0, f"status {status}: {output}"


main(test)
