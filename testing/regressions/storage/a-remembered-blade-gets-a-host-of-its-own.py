#!/usr/bin/python3
# id: twelfth-3
"""On one host, a storage blade is added and then lost, and the controller's logs go back to before it was added.

The other blades remind the controller of it. A volume with both of its copies must be healthy all the same, and not wait
for a host that does not exist. CONTROL=1 keeps the logs.
"""

import shutil

from harness import CONTROL, SetUpFailed
from regressions.storage.area import main_with_rack, sh

REPLICAS, LOST = ("ctl0", "ctl1", "ctl2"), "r0-disk2"


def test(rack):
    rack.up(storage=2)
    rack.fw("volume", "create", "v", "--size", "1MiB")
    rack.healthy("v")
    rack.fw("down")
    for name in REPLICAS:
        sh("cp", "-a", rack.folder(name), f"{rack.root}/{name}")
    rack.fw("up", "--detach", "--storage", 3)
    rack.healthy("v")
    rack.fw("down")
    for name in () if CONTROL else REPLICAS:
        shutil.rmtree(rack.folder(name))
        sh("cp", "-a", f"{rack.root}/{name}", rack.folder(name))

    # A switch's join would have the leader list the blade first, from the description.
    early = [*REPLICAS, "r0-disk0", "r0-disk1"]
    rack.start(*early)
    rack.start(*(name for name in rack.names() if name not in (*early, LOST)))
    rack.accept_loss()
    seen = {}
    if not rack.wait(lambda: seen.update(rack.volume("v")) or len(seen["blades"]) == 2):
        raise SetUpFailed(f"the volume does not serve: {seen}")
    rack.wait(lambda: seen.update(rack.volume("v")) or seen["state"] == "healthy", 3)
    return "share host" in (seen["cause"] or ""), f"the volume is {seen['state']}: {seen['cause']}"


main_with_rack(test)
