#!/usr/bin/env python3
# id: guest-3
"""`run` starts with its standard output closed. The program's write to it succeeds and goes nowhere, where natively it
fails. With CONTROL=1 the output is `/dev/full`."""

from harness import CONTROL, FATEWIRE, PagingRack, SetUpFailed, finish, main


def test():
    redirect = "sh", "-c", f'exec "$@" >{"/dev/full" if CONTROL else "&-"}', "sh"
    with PagingRack() as rack:
        native, paged = (
            finish(rack.run(None, *redirect, *prefix, "sh", "-c", "echo result"), 60)[0]
            for prefix in ([], [FATEWIRE, "run", "--local", "32MiB", "--"])
        )
    if native != 1 or paged not in (0, 1):
        raise SetUpFailed(f"the statuses were {native} and {paged}")
    return paged == 0, f"a write to standard output gave the status {native} natively, and {paged} under run"


main(test)
