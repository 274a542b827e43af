"""A backup whose terminal goes away gets SIGHUP. Its snapshots must end with it, as they must at SIGKILL (MODE=kill).

A named pipe in a chunk's place holds the backup while it reads. CONTROL=1 sends SIGTERM."""
# variants: MODE=kill

import hashlib
import os
import signal

from harness import CONTROL, MODE, until, wait
from regressions.storage.area import main_with_rack, pages
from regressions.storage.backups import PAGES, write


def test(rack):
    def snapshots():
        return [it for it in rack.rows("volumes") if it["tenant"] == "fatewire.backup"]

    folder = rack.root / "saved"
    rack.up()
    for name in "vw":
        rack("volume", "create", name, "--size", "16MiB")
    rack("backup", folder)
    write(rack, 1)
    chunk = (b"\xff" * (PAGES // 8)).ljust(128, b"\0") + pages(0, PAGES, 1)
    os.mkfifo(folder / "fatewire-chunks" / hashlib.sha256(chunk).hexdigest())
    backup = rack.launch("env", "--default-signal", *rack.argv("backup", folder))
    until("the read", lambda: any(it["tasks"] for it in snapshots()))
    backup.send_signal(signal.SIGTERM if CONTROL else signal.SIGKILL if MODE == "kill" else signal.SIGHUP)
    status = backup.wait(30)
    wait(lambda: not snapshots(), 10)
    return status == 0 or snapshots(), f"the backup gave {status}, and left {len(snapshots())} snapshots"


main_with_rack(test, 100)
