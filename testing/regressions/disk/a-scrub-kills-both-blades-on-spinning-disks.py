"""`scrub` of scattered pages and seven snapshots, on sound disks that take 12 ms for a read, fails no write and kills no blade.

MICROS sets another time for a read. CONTROL=1 reads every page through the volume's export instead.
"""
# id: disk-7 at 27a980e6

import os
import random
import subprocess
import time

from bad_disks import DiskRack, lost, page
from harness import CONTROL, PAGE, main, own_mounts
from harness.disks import connect, write

BLADES, PAGES = ("r0-disk0", "r0-disk1"), 1024


def test():
    with DiskRack("--memory", 2, "--storage", 2) as rack:
        rack.give_disks(*BLADES)
        rack("volume", "create", "v", "--size", "16MiB")
        disk = connect(rack.export("v")[0])
        for number in random.sample(range(PAGES), PAGES):
            disk.pwrite(page(number), number * PAGE)
        for number in range(7):
            rack("volume", "snapshot", f"v@{number}")
        for blade in BLADES:
            rack.drop_cache(blade)
            rack.tell(blade, f"slow {os.environ.get('MICROS', '12000')}")
        began, longest, failed = time.time_ns(), 0, 0
        if CONTROL:
            failed += lost(disk, PAGES)
        scrub = rack.launch(*rack.argv("status" if CONTROL else "scrub"), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
        while scrub.poll() is None and time.time_ns() - began < 60e9:
            sent = time.monotonic()
            failed += not write(disk, page(0), 0, 45, flush=True)
            longest = max(longest, time.monotonic() - sent)
            time.sleep(0.05)
        deaths = [it["cause"] for it in rack.events() if it["unix_ns"] > began and " died " in it["cause"]]
        said = f"exited with {scrub.returncode} ({scrub.stdout.read().splitlines()[-1]})" if scrub.poll() is not None else "still runs"
        return deaths or failed or scrub.returncode, f"the command {said}; a write waited {longest:.1f} s, and {failed} failed; deaths: {deaths}"


own_mounts()
main(test)
