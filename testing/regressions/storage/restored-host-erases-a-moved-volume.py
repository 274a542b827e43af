#!/usr/bin/python3
# id: fifth-1
# variants: COPIES=2 KEEP_SIDE=backup
"""The replicas and a volume's old blades, as on one host, are restored from a backup. The volume has since moved to blades
that the backup's log knows, and that are not restored.

Their copies have every flushed write, so the volume must not go back to the backup unasked. It waits, and goes on with the
side that the operator chooses. CONTROL=1 restores nothing.
"""

import os
import shutil

from harness import CONTROL, SetUpFailed, say
from regressions.storage.area import check, fill, main_with_rack, sh

COPIES, PAGES = int(os.environ.get("COPIES", "1")), 64
OLD, NEW = ([f"r0-disk{first + n}" for n in range(COPIES)] for first in (0, COPIES))
KEEPS_BACKUP = os.environ.get("KEEP_SIDE") == "backup" and not CONTROL
RESTORED = [] if CONTROL else ["ctl0", "ctl1", "ctl2", *OLD]


def write(rack, version):
    handle = rack.open("v")
    fill(handle, 0, PAGES, version)
    handle.flush()
    handle.shutdown()
    rack.fw("stop", rack.last_export)


def has_decided(volume):
    return volume["state"] == "healthy" or "have gone different ways" in (volume["cause"] or "")


def test(rack):
    rack.up(storage=2 * COPIES)
    rack.spec(f"[class.kept]\nreplicas = {COPIES}\n")
    rack.fw("volume", "create", "v", "--size", "1MiB", "--fate", "kept", "--on", ",".join(OLD))
    rack.healthy("v")
    write(rack, 1)
    rack.fw("down")
    for name in RESTORED:
        sh("cp", "-a", rack.folder(name), f"{rack.root}/{name}")

    rack.up_again()
    rack.healthy("v")
    for old, new in zip(OLD, NEW):
        rack.fw("volume", "move", "v", "--from", old, "--to", new)
    write(rack, 2)
    rack.fw("down")
    for name in RESTORED:
        shutil.rmtree(rack.folder(name))
        sh("cp", "-a", f"{rack.root}/{name}", rack.folder(name))

    # The blades with the latest copies join before any switch opens the volume.
    rack.start("ctl0", "ctl1", "ctl2")
    rack.start(*NEW)
    rack.up_and_accept()
    if not rack.wait(lambda: has_decided(rack.volume("v")), 60):
        raise SetUpFailed(f"the volume neither serves nor asks: {rack.volume('v')}")
    if asked := rack.volume("v")["state"] == "unavailable":
        say(rack.volume("v")["cause"])
        rack.fw("volume", "choose", "v", (OLD if KEEPS_BACKUP else NEW)[0])
    rack.healthy("v")
    failed, wrong = check(rack.open("v"), 0, PAGES, 1 if asked and KEEPS_BACKUP else 2)
    blades = rack.volume("v")["blades"]
    return bool(failed or wrong), f"healthy on {blades}; of {PAGES} pages, {len(wrong)} are wrong and {len(failed)} failed"


main_with_rack(test)
