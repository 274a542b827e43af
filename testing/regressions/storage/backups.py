"""Helpers for the scripts that put folders back."""

import os
import shutil

from regressions.storage.area import check, fill, sh

REPLICAS, PAGES = ["ctl0", "ctl1", "ctl2"], 64


def write(rack, version, name="v"):
    handle = rack.open(name)
    fill(handle, 0, PAGES, version)
    handle.flush()
    handle.shutdown()
    rack.fw("stop", rack.last_export)


def reads(rack, version, name="v"):
    """Whether the volume has this version of every page."""
    handle = rack.open(name)
    found = check(handle, 0, PAGES, version)
    handle.shutdown()
    rack.fw("stop", rack.last_export)
    return found == ([], [])


def back_up(rack, label, names):
    for name in names:
        sh("cp", "-a", rack.folder(name), f"{rack.root}/{label}-{name}")


def put_back(rack, label, names):
    for name in names:
        shutil.rmtree(rack.folder(name))
        sh("cp", "-a", f"{rack.root}/{label}-{name}", rack.folder(name))


def room(rack, part):
    return os.stat(rack.folder(part) / "pages").st_blocks * 512


def restore_before_a_move(rack, old, new):
    """Leaves the rack down. The logs and `old` are back at version 1 of the volume `v`, and `new` has version 2."""
    rack.up(storage=2)
    rack.spec("[class.kept]\nreplicas = 1\n")
    rack.fw("volume", "create", "v", "--size", "1MiB", "--fate", "kept", "--on", old)
    rack.healthy("v")
    write(rack, 1)
    rack.fw("down")
    back_up(rack, "early", [*REPLICAS, old])

    rack.up_again()
    rack.healthy("v")
    rack.fw("volume", "move", "v", "--from", old, "--to", new)
    write(rack, 2)
    rack.fw("down")
    put_back(rack, "early", [*REPLICAS, old])
