#!/usr/bin/python3
# expected to fail: A full disk fails a mount. The `fsync` that meets it gives `ENOSPC`, and later calls `EIO`.
"""A storage blade's disk fills up under a mount. The mount fails, so even what was synced before gives EIO."""

import sys

sys.dont_write_bytecode = True
from harness import sh, wait
from regressions.clients.area import main_with_rack
from regressions.clients.full_mount import fill


def body(rack):
    fill(rack)
    wait(lambda: sh("cat", "m/early", check=False).returncode, 5)
    early = sh("cat", "m/early", check=False)
    return early.stdout != "kept\n", f"cat said {early.stdout + early.stderr!r}"


main_with_rack(body)
