#!/usr/bin/python3
"""While a backup copies the first rack, a volume of the second grows and is written past its old end. A named pipe in a chunk's
place holds the command meanwhile. If it succeeds, its backup must restore.
"""

import hashlib
import os
import subprocess

from harness import FATEWIRE
from regressions.storage.area import fill, main_with_rack, pages
from regressions.storage.backups import PAGES, write

FAR = 8192


def test(rack):
    folder = rack.root / "backup"
    content = (b"\xff" * (PAGES // 8)).ljust(128, b"\0") + pages(0, PAGES, 1)
    chunk = folder / "fatewire-chunks" / hashlib.sha256(content).hexdigest()
    rack.up("--racks", 2)
    rack.fw("volume", "create", "first", "--size", "16MiB", "--rack", 0)
    rack.fw("volume", "create", "v", "--size", "16MiB", "--rack", 1)
    rack.fw("backup", folder)
    write(rack, 1, "first")
    os.mkfifo(chunk)
    rack.helpers.append(backup := subprocess.Popen([FATEWIRE, "backup", folder], env=rack.env))
    with open(chunk, "wb") as pipe:
        if not os.environ.get("CONTROL"):
            rack.fw("volume", "resize", "v", "--size", "64MiB", "--rack", 1)
            handle = rack.open("v", more=("--rack", 1))
            fill(handle, FAR, PAGES, 2)
            handle.flush()
            handle.shutdown()
            rack.fw("stop", rack.last_export, "--rack", 1)
        pipe.write(content)
    assert backup.wait(60) == 0
    chunk.unlink()
    chunk.write_bytes(content)
    done = rack.fw("restore", folder, check=False)
    return done.returncode != 0, (done.stdout + done.stderr).strip()


main_with_rack(test)
