"""A drained blade that has the only good image of a page supplies it, also after a crash during its drain.

One bit has flipped on r0-disk0. The operator drains r0-disk1, which crashes and is started again. CONTROL=1 leaves the crash out.
"""
# id: disk-8 at 27a980e6

import os
import time

from bad_disks import DiskRack, fill, page
from harness import CONTROL, PAGE, main, say, wait
from harness.disks import connect, read

PAGES, BAD = 2048, 2000


def test():
    with DiskRack("--memory", 2, "--storage", 3) as rack:
        rack.spec('[class.paced]\nextends = "mirrored"\nrebuild_rate = "2MiB/s"\n')
        rack("volume", "create", "v", "--size", "16MiB", "--fate", "paced", "--on", "r0-disk0,r0-disk1")
        disk = connect(rack.export("v")[0])
        fill(disk, PAGES)
        disk.flush()
        with (rack.folder("r0-disk0") / "pages").open("r+b") as file:
            os.pwrite(file.fileno(), b"?", file.read().index(page(BAD)) + 1)
            os.fsync(file.fileno())
        rack("drain", "--no-wait", "r0-disk1")
        time.sleep(1)
        if not CONTROL:
            rack.kill("r0-disk1")
            rack.start("r0-disk1")
        drain = rack.attempt("drain", "r0-disk1")
        say(drain.returncode, (drain.stdout + drain.stderr).splitlines()[-1:])
        is_read = wait(lambda: read(disk, PAGE, BAD * PAGE) == page(BAD), 10)
        volume, line = rack.volume("v"), rack("status").splitlines()[0]
        return not is_read, f"the page can be read: {bool(is_read)}; the volume is {volume['state']}, its note is {volume['cause']}, and `status` says: {line}"


main(test)
