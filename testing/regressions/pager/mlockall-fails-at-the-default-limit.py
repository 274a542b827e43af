#!/usr/bin/env python3
# id: pager-9
"""A tiny program's mlockall(MCL_CURRENT) fails with ENOMEM under the usual `ulimit -l` of 8 MiB, and natively succeeds.

The program runs without CAP_IPC_LOCK, as an ordinary user's does. With CONTROL=1 it keeps that right."""

from harness import CONTROL, PagingRack, SetUpFailed, finish, main


def test():
    with PagingRack() as rack:
        plain = [] if CONTROL else ["setpriv", "--bounding-set=-ipc_lock", "--inh-caps=-ipc_lock"]
        command = ["prlimit", f"--memlock={8 << 20}", *plain, rack.build("selfscan.c"), "lock"]
        if finish(rack.run(None, *command), 20)[0] != 0:
            raise SetUpFailed("it fails natively")
        status, output = finish(rack.run("64MiB", *command), 30)
    return status != 0, f"status {status}: {output}"


main(test)
