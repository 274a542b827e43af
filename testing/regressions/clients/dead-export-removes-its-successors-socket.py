#!/usr/bin/python3
# id: tenant-7
"""An export's processor blade is paused until the task is declared dead. The user removes the old socket, which `export`
requires, and exports the volume there again. When the blade goes on, the old export hears of its death, and removes the
new export's socket. CONTROL=1 lets the blade go on first."""

import sys

sys.dont_write_bytecode = True
import os
import signal
from pathlib import Path

from harness import CONTROL, sh, until
from regressions.clients.area import main_with_rack


def body(rack):
    rack.up()
    rack.fw("volume", "create", "disk", "--size", "16MiB")
    rack.export("disk", "--name", "old", "--on", "r0-proc0", "--socket", "disk.sock")
    (processor,) = rack.signal(signal.SIGSTOP, "r0-proc0")
    until("the declaration", lambda: "task old failed" in rack.fw("why", "old", check=False).stdout, 20)

    def resume():
        os.kill(processor, signal.SIGCONT)
        until("the old export to exit", lambda: not rack.processes("export", "old"), 20)

    if CONTROL:
        resume()
    Path("disk.sock").unlink(missing_ok=True)
    (uri,) = rack.export("disk", "--name", "new", "--on", "r0-proc1", "--socket", "disk.sock")
    sh("nbdinfo", "--size", uri)
    resume()
    client = sh("nbdinfo", "--size", uri, check=False)
    return client.returncode != 0, f"the new export is {rack.task('new')['state']}: {client.stderr or client.stdout}".strip()


main_with_rack(body)
