# id: backup-10 at 0ef09670
# expected to fail: After an interrupted restore, the next one advises `volume delete v` to cancel it. That erases the live volume.
"""`restore` erases nothing, and neither does the advice that it gives.

The two blades that a restore has just filled die before the volume is put in place, and the operator interrupts the command.
The live volume is on two other blades, and is written again. A restore of another backup says how to cancel the first.
MODE=late: nobody cancels it. The blades are started later, and the volume should not go back by itself.
CONTROL=1 lets the first restore finish.
strace only slows the command down, so that the blades die at the right step.
"""
# variants: MODE=late

import re
import signal
import time

from harness import CONTROL, MODE, PIPED, children, need, send
from regressions.storage.area import check, main_with_rack
from regressions.storage.backups import PAGES, reads, write

OWN, OTHERS = ["r0-disk0", "r0-disk1"], ["r0-disk2", "r0-disk3"]


def test(rack):
    def is_filling():
        return any(it["tenant"] == "fatewire.backup" and it["tasks"] for it in rack.rows("volumes"))

    rack.up(storage=4)
    rack("volume", "create", "v", "--size", "16MiB", "--on", ",".join(OWN))
    for version in 1, 2:
        write(rack, version)
        rack("backup", rack.path(f"saved{version}"))
    # These only make the restore choose the other two blades.
    for number in range(3):
        rack("volume", "create", f"ballast{number}", "--size", "16GiB", "--on", ",".join(OWN), "--tenant", "bob")

    calls = "sendto,sendmsg,write,writev"
    slowly = "strace", "-o", "/dev/null", "-e", f"trace={calls}", "-e", f"inject={calls}:delay_enter=150000"
    first = rack.launch(*slowly, *rack.argv("restore", rack.path("saved1")), **PIPED)
    if not CONTROL:
        need(rack.wait(is_filling, 40, 0.005), "the restore filled no volume")
        need(rack.wait(lambda: not is_filling(), 40, 0.005), "the restore did not go on")
        rack.kill(*OTHERS)
        time.sleep(3)
        for pid in children(first.pid):
            send(pid, signal.SIGTERM)
    print(first.communicate(timeout=40)[0].strip())
    need(rack.volume("v")["state"] == "healthy", "the blades died too late")
    write(rack, 3)

    if MODE == "late":
        rack.attempt("start", *OTHERS)
        time.sleep(5)
        return not reads(rack, 3), f"the volume has its last flushed writes: {reads(rack, 3)}, the backup's: {reads(rack, 1)}"

    second = rack.attempt("restore", rack.path("saved2"), timeout=20)
    if advice := re.search(r"`fatewire ([^`]*)` cancels", second.stderr):
        rack.attempt(*advice[1].split())
    names = [it["name"] for it in rack.rows("volumes") if it["tenant"] == "default"]
    is_kept = any(check(rack.open(name), 0, PAGES, 3) == ([], []) for name in names)
    return not is_kept, f"restore says: {(second.stdout + second.stderr).strip()!r}; after that the tenant has {names}"


main_with_rack(test, 110)
