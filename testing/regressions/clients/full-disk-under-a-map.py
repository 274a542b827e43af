#!/usr/bin/python3
# id: nest-8
"""A storage blade's disk fills up. A write to a hole of a `--map` file gives EIO, where NBD gives ENOSPC.

CONTROL=1 writes too little to fill it."""

import os
import sys

sys.dont_write_bytecode = True
from harness import CONTROL, sh
from regressions.clients.area import main_with_rack


def body(rack):
    os.mkdir("disk")
    sh("truncate", "--size", "300M", "image")
    sh("mkfs.ext4", "-q", "-m", "0", "-b", "4096", "image")
    sh("mount", "-o", "loop", "image", "disk")
    rack.use_folder(rack.path("disk/r"))
    rack.up()
    rack.fw("volume", "create", "data", "--size", "1GiB")
    fill = "dd", "if=/dev/urandom", "of=file", "bs=256K", f"count={4 if CONTROL else 2000}", "status=none"
    done = rack.fw("run", "--local", "32MiB", "--map", "data:file", "--", *fill, check=False, timeout=300)
    is_right = done.returncode == 0 if CONTROL else "No space left" in done.stderr
    return not is_right, f"dd gave {done.returncode} {done.stderr!r}"


main_with_rack(body)
