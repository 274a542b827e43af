"""Fills a storage blade's disk through a mount on `m`."""

import os

from harness import CONTROL, sh


def fill(rack):
    """Returns the outcome of the `dd` that does so. With CONTROL=1 it writes too little."""
    os.mkdir("disk")
    sh("truncate", "--size", "300M", "image")
    sh("mkfs.ext4", "-q", "-m", "0", "-b", "4096", "image")
    sh("mount", "-o", "loop", "image", "disk")
    rack.use_folder(rack.path("disk/r"))
    rack.up()
    rack.fw("volume", "create", "data", "--size", "1GiB")
    rack.mount("data", "m", "m")
    sh("sh", "-c", "echo kept > m/early; sync -f m")
    return sh("dd", "if=/dev/urandom", "of=m/file", "bs=1M", f"count={4 if CONTROL else 300}", "conv=fsync", check=False)
