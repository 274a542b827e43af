#!/usr/bin/env python3
# id: pager-7
"""A program that reaches vm.max_map_count, and handles the ENOMEM, is ended with 123 and a cause that is not true, once a
read-only page is to be evicted. With CONTROL=1 it stops a thousand mappings short."""

from pathlib import Path

from harness import CONTROL, PagingRack, SetUpFailed, finish, main


def test():
    limit = int(Path("/proc/sys/vm/max_map_count").read_text())
    if limit > 1 << 21:
        raise SetUpFailed("vm.max_map_count is too high to reach")
    with PagingRack() as rack:
        command = ["sh", "-c", 'exec "$0" "$1" < "$0"', rack.build("maps.c"), limit - 1000 if CONTROL else 2 * limit]
        if finish(rack.run(None, *command), 60)[0] != 0:
            raise SetUpFailed("it fails natively")
        status, output = finish(rack.run("8MiB", *command), 90)
    return status != 0, f"status {status}: {output}"


main(test)
