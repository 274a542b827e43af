#!/usr/bin/python3
# id: fifth-1b
"""As fifth-1, but the blade with the later copy is down while the restored volume opens. Nothing can show that, so the
volume serves the backup. It must stop when that blade returns, and must keep the later copy.
CONTROL=1 starts that blade first."""

import shutil

from harness import CONTROL
from regressions.storage.area import check, fill, main_with_rack, sh

OLD, NEW, PAGES = "r0-disk0", "r0-disk1", 64
RESTORED = ["ctl0", "ctl1", "ctl2", OLD]


def write(rack, version):
    handle = rack.open("v")
    fill(handle, 0, PAGES, version)
    handle.flush()
    handle.shutdown()
    rack.fw("stop", rack.last_export)


def test(rack):
    rack.up(storage=2)
    rack.spec("[class.kept]\nreplicas = 1\n")
    rack.fw("volume", "create", "v", "--size", "1MiB", "--fate", "kept", "--on", OLD)
    rack.healthy("v")
    write(rack, 1)
    rack.fw("down")
    for name in RESTORED:
        sh("cp", "-a", rack.folder(name), f"{rack.root}/{name}")

    rack.up_again()
    rack.healthy("v")
    rack.fw("volume", "move", "v", "--from", OLD, "--to", NEW)
    write(rack, 2)
    rack.fw("down")
    for name in RESTORED:
        shutil.rmtree(rack.folder(name))
        sh("cp", "-a", f"{rack.root}/{name}", rack.folder(name))

    rack.start("ctl0", "ctl1", "ctl2")
    if not CONTROL:
        rack.start(*(name for name in rack.names() if name != NEW and not name.startswith("ctl")))
        rack.wait(lambda: rack.volume("v")["state"] == "healthy", 15)
    rack.start(NEW)
    rack.up_again()
    if rack.wait(lambda: rack.has_forked("v"), 10):
        rack.fw("volume", "choose", "v", NEW)
    rack.healthy("v")
    failed, wrong = check(rack.open("v"), 0, PAGES, 2)
    return bool(failed or wrong), f"of {PAGES} flushed pages, {len(wrong)} are old and {len(failed)} failed"


main_with_rack(test)
