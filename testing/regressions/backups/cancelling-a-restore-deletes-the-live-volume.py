# id: backup-10 at 0ef09670
"""A restore whose blades die before its volume is in place leaves the live volume alone, and no order behind (O36, O2).

The two blades that a restore has just filled die, and the operator interrupts the command if it waits. The live volume is on two
other blades, and is written again. The operator follows any advice that a restore of another backup gives.
MODE=late: the blades are started later instead, and the volume must not go back by itself.
CONTROL=1 kills no blade.
A named pipe in the place of a chunk of another rack's volume holds the command while the blades die.
"""
# variants: MODE=late

import hashlib
import os
import re
import subprocess
import time

from harness import CONTROL, MODE, PIPED, need
from regressions.storage.area import fill, main_with_rack, pages
from regressions.storage.backups import PAGES, reads, write

DISKS = {f"r0-disk{number}" for number in range(4)}


def test(rack):
    def working():
        return [it for it in rack.rows("volumes") if it["tenant"] == "fatewire.backup"]

    rack.up("--racks", 2, storage=4)
    rack("volume", "create", "v", "--size", "16MiB")
    rack("volume", "create", "last", "--size", "16MiB", "--rack", 1)
    handle = rack.open("last", more=("--rack", 1))
    fill(handle, 0, PAGES, 9)
    handle.shutdown()
    rack("stop", rack.last_export, "--rack", 1)
    for version in 1, 2:
        write(rack, version)
        rack("backup", rack.path(f"saved{version}"))

    content = (b"\xff" * (PAGES // 8)).ljust(128, b"\0") + pages(0, PAGES, 9)
    chunk = rack.root / "saved1/fatewire-chunks" / hashlib.sha256(content).hexdigest()
    chunk.unlink()
    os.mkfifo(chunk)
    first = rack.launch(*rack.argv("restore", rack.path("saved1")), **PIPED)
    chunk.write_bytes(content)
    need(rack.wait(lambda: any(it["rack"] == 1 and it["tasks"] for it in working()), 40), "the restore did not reach the last volume")
    volumes = [it for it in rack.rows("volumes") if it["rack"] == 0 and it["bytes"] > 4096]
    live, filled = sorted(volumes, key=lambda it: it["extents"][0]["group"])
    doomed = set(filled["blades"])
    for old, new in zip(doomed & set(live["blades"]), DISKS - doomed - set(live["blades"]), strict=False):
        rack("volume", "move", live["name"], "--from", old, "--to", new)
    with open(chunk, "wb") as pipe:
        if not CONTROL:
            rack.kill(*doomed)
            need(rack.wait(lambda: all(rack.part(it)["state"] == "dead" for it in doomed)), "no deaths")
        pipe.write(content)
    try:
        print(first.communicate(timeout=15)[0].strip())
    except subprocess.TimeoutExpired:
        first.kill()
    if rack.volume("v")["state"] != "healthy":
        return True, "the live volume was replaced by one whose blades are down"
    write(rack, 3)

    if MODE == "late":
        rack.attempt("start", *doomed)
        time.sleep(5)
        return not reads(rack, 3), f"the volume has its last flushed writes: {reads(rack, 3)}, the backup's: {reads(rack, 1)}"

    second = rack.attempt("restore", rack.path("saved2"), timeout=40)
    if advice := re.search(r"`fatewire ([^`]*)` cancels", second.stderr):
        rack.attempt(*advice[1].split())
    names = [it["name"] for it in rack.rows("volumes") if it["tenant"] == "default" and it["rack"] == 0]
    is_kept = any(reads(rack, 3, name) for name in names)
    return not is_kept, f"restore says: {(second.stdout + second.stderr).strip()!r}; after that the tenant has {names}"


main_with_rack(test, 110)
