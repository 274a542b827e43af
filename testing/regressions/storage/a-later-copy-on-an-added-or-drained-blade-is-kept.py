#!/usr/bin/python3
# variants: BLADE=drained
"""The log and a volume's blade go back to a backup. The volume has since moved to a blade that was added later, or that the
backup has as drained.

The volume must stop for a choice. Whichever copy loses must stay until it is deleted. CONTROL=1 restores nothing.
"""

import os

from harness import CONTROL, say
from regressions.storage.area import main_with_rack
from regressions.storage.backups import REPLICAS, back_up, put_back, reads, write

OLD, NEW = "r0-disk0", "r0-disk1"
WAS_DRAINED = os.environ.get("BLADE") == "drained"


def test(rack):
    rack.up(storage=2 if WAS_DRAINED else 1)
    rack.spec("[class.kept]\nreplicas = 1\n")
    rack.fw("volume", "create", "v", "--size", "1MiB", "--fate", "kept", "--on", OLD)
    write(rack, 1)
    if WAS_DRAINED:
        rack.fw("drain", NEW)
    rack.fw("down")
    back_up(rack, "old", [*REPLICAS, OLD])

    rack.fw("up", "--detach", "--storage", 2)
    rack.fw("undrain", NEW)
    rack.healthy("v")
    rack.fw("volume", "move", "v", "--from", OLD, "--to", NEW)
    write(rack, 2)
    rack.fw("down")
    if CONTROL:
        rack.up_again()
        return not reads(rack, 2), "the volume has its later pages"
    put_back(rack, "old", [*REPLICAS, OLD])
    rack.up_and_accept()
    if not rack.wait(lambda: rack.has_forked("v"), 10):
        return True, f"the volume is {rack.volume('v')['state']}, and nobody was asked about the later copy"
    say(rack.volume("v")["cause"])

    say(rack.fw("volume", "choose", "v", OLD).stdout)
    seen = [reads(rack, 1)]
    write(rack, 3)
    rack.fw("down")
    rack.up_again()
    rack.healthy("v")
    seen.append("set aside" in rack.fw("remove", NEW, check=False).stderr)
    for blade, version in (NEW, 2), (OLD, 3):
        rack.fw("volume", "choose", "v", blade)
        seen.append(reads(rack, version))
    rack.fw("volume", "delete-copy", "v", NEW)
    rack.fw("undrain", NEW)
    seen.append(rack.wait(lambda: rack.fw("volume", "move", "v", "--from", OLD, "--to", NEW), 10))
    seen.append(reads(rack, 3) and rack.volume("v")["set_aside"] == [])
    return not all(seen), f"the steps after the choice gave {seen}"


main_with_rack(test)
