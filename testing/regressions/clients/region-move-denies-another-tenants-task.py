#!/usr/bin/python3
"""The operator names a task of another tenant. `resize` finds it, and `region move --task` says that there is none.
CONTROL=1 adds `--tenant`."""

import sys

sys.dont_write_bytecode = True
from harness import CONTROL
from regressions.clients.area import main_with_rack


def body(rack):
    rack.up(storage=0)
    rack.fw("run", "--tenant", "cache", "--detach", "--name", "web", "--local", "8MiB", "--", "sleep", 60)
    rack.fw("resize", "web", "--local", "16MiB")
    tenant = ["--tenant", "cache"] if CONTROL else []
    moved = rack.fw("region", "move", "web", "--task", "--pipeline", 0, *tenant, check=False)
    return moved.returncode != 0, moved.stderr.strip() or "it was moved"


main_with_rack(body)
