"""A page that is lost for good must not keep `restart` from ending.

Promise: a wait for copies "gives up after a minute without progress" (docs/operations.md).

One blade dies while the other has a flipped bit, so one page is lost. The volume is rebuilt on a third blade. The dead one then
returns with a new, empty disk, and a processor blade is restarted. CONTROL=1 flips no bit."""

import shutil
import subprocess

from bad_disks import DiskRack, fill, page
from harness import CONTROL, main, need, until, wait
from harness.disks import connect


def test():
    with DiskRack("--memory", 2, "--storage", 3) as rack:
        rack("volume", "create", "v", "--size", "16MiB", "--on", "r0-disk0,r0-disk1")
        disk = connect(rack.export("v", "--name", "writer")[0])
        fill(disk, 256), disk.flush(), disk.shutdown(), rack("stop", "writer")
        with (rack.folder("r0-disk1") / "pages").open("r+b") as file:
            need((offset := file.read().find(page(7))) > 0, "the page is not in the file")
            if not CONTROL:
                file.seek(offset), file.write(b"Q")
        rack.kill("r0-disk0")
        until("a copy on the third blade", lambda: rack.part("r0-disk2")["groups"] and not rack.status()["racks"][0]["rebuilding_groups"], 90)
        shutil.rmtree(rack.folder("r0-disk0"))
        rack.start("r0-disk0")
        restart = rack.launch(*rack.argv("restart", "r0-proc0"), stderr=subprocess.DEVNULL)
        hangs = not wait(lambda: restart.poll() is not None, 75)
        return hangs, f"`restart` {'still waits after 75 s' if hangs else f'exited with {restart.returncode}'}; {rack('status').splitlines()[0]}"


main(test)
