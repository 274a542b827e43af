"""`scrub` reads every copy while the rack serves (docs/operations.md, O61), and a sound part is not declared dead (docs/failures.md).

A volume of 4 MiB was written in random order, as databases are, and has seven snapshots. Both blades have sound spinning disks,
which take 12 ms for a read. `scrub` stops the volume's writes for over 20 s, has the storage blades declared dead, and checks no page.
With MICROS=3000, as on a network disk, no blade dies, but writes stall for 6 s and the scrub still checks no page, however often it is run.

Cause (read, and the stall fits 8 x 256 reads): a scrub asks eight groups at once (crates/core/switch/src/supervisor/scrub.rs:10), here all on
one lane, for 256 pages each. `read_uncached` (crates/host/disk/src/store.rs:444) reads scattered pages one after another on that lane,
which sends nothing meanwhile. After 5 s the switch gives the scrub up, and after 20 s it declares the blade dead.

CONTROL=1 has the same disks, and reads every page of the volume through its export instead.
"""
# id: disk-7 at 27a980e6
# expected to fail: `scrub` checks no page, stalls writes for 23 s, and has both storage blades declared dead. At 3 ms a read none dies, but it still checks nothing.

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
