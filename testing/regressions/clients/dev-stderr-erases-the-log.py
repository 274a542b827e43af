#!/usr/bin/python3
# id: access-13
"""A service that writes to /dev/stderr, as shell scripts do, erases its whole log. CONTROL=1 writes with `>&2`."""

import sys

sys.dont_write_bytecode = True
from harness import CONTROL, until
from regressions.clients.area import main_with_rack


def body(rack):
    rack.up()
    rack.fw(
        "run",
        "--detach",
        "--local",
        "16MiB",
        "--name",
        "job",
        "--",
        "sh",
        "-c",
        f"echo one; echo two {'>&2' if CONTROL else '> /dev/stderr'}; echo three",
    )
    log = until("the log", lambda: "three" in (text := rack.fw("logs", "job").stdout) and text, 10).split()
    return log != ["one", "two", "three"], f"the log has {log}"


main_with_rack(body)
