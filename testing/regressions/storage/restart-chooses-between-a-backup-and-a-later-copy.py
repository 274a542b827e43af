#!/usr/bin/python3
# id: twelfth-1
"""As fifth-1, the volume waits for the operator to choose between a restored copy and a later one. The operator chooses
nothing, and restarts the blade that has the later copy.

The volume must go on waiting, or at least keep the later copy. CONTROL=1 restarts nothing.
"""

import shutil

from harness import CONTROL, SetUpFailed, say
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

    # The blade with the later copy joins before any switch opens the volume.
    rack.start("ctl0", "ctl1", "ctl2")
    rack.start(NEW)
    rack.up_again()
    if not rack.wait(lambda: rack.volume("v")["state"] == "healthy" or rack.has_forked("v")):
        raise SetUpFailed(f"the volume neither serves nor asks: {rack.volume('v')}")
    if not CONTROL:
        say(rack.fw("restart", NEW, check=False).stderr.strip() or f"{NEW} was restarted")
    if not rack.wait(lambda: rack.volume("v")["state"] == "healthy", 3):
        rack.wait(lambda: rack.fw("volume", "choose", "v", NEW))
    rack.healthy("v")
    failed, wrong = check(rack.open("v"), 0, PAGES, 2)
    return bool(failed or wrong), f"of {PAGES} flushed pages, {len(wrong)} are old and {len(failed)} failed"


main_with_rack(test)
