#!/usr/bin/python3
# id: access-13
"""A service that writes to /dev/stderr, as shell scripts do, erases its whole log. CONTROL=1 writes with `>&2`. Uses clients_common.py."""

import sys

sys.dont_write_bytecode = True
from clients_common import *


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
    log = until(lambda: "three" in (text := rack.fw("logs", "job").stdout) and text, 10, "the log").split()
    return log != ["one", "two", "three"], f"the log has {log}"


main(body)
