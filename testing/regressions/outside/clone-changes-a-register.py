#!/usr/bin/env python3
# id: outside-3
# both ways: it tests the pager
"""`clone` with CLONE_UNTRACED returns with a changed rdi. With CONTROL=1 the flag is left out."""

from harness import CONTROL, verdict
from regressions.outside.area import started_rack

rack = started_rack()
ended = rack.fw(
    "run", "--local", "8MiB", "--", rack.build("clone-register.c", "-O1", "-w"), *["plain"] * CONTROL, check=False
)
verdict(ended.returncode, f"status {ended.returncode}")
