#!/usr/bin/python3
# id: ledger-2
"""A failed task's unanswered write takes effect at the next `down` and `up`, long after its declaration.

The active switch is cut off from one of a volume's two blades, so a write reaches only the other. That blade, the
switch and the writer then die, as with their host. A program reads the old contents from the mirror. After `down`
and `up`, with no write since, the pages have changed. CONTROL=1 starts the dead blade before `down`.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

import nbd
from harness import CONTROL, FATEWIRE, SetUpFailed
from regressions.storage.area import fill, main_with_rack, pages

AHEAD, BEHIND = "r0-disk0", "r0-disk1"


def read(rack):
    file, copy = rack.path("mapped"), rack.path("copy")
    rack.fw("run", "--local", "16MiB", "--map", f"v:{file}", "--", "dd", f"if={file}", f"of={copy}", "bs=64K", "count=1")
    return Path(copy).read_bytes()


def test(rack):
    rack.up(processors=2)
    rack.spec('[class.mirrored]\nheartbeat = "3s"\nsilence = "10s"\n')  # keeps the cut from causing a takeover
    rack.fw("volume", "create", "v", "--size", "1MiB")
    rack.healthy("v")
    doomed, name = rack.open("v", more=("--on", "r0-proc0")), rack.last_export
    writer = next(task["pid"] for task in rack.status()["tasks"] if task["name"] == name)
    fill(doomed, 0, 16, 1)
    doomed.flush()
    fill(doomed, 16, 1, 1)  # gives the next flush something to do
    active = rack.active_switch()

    cut = subprocess.Popen([FATEWIRE, "inject", "-", "--json"], env=rack.env, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    rack.helpers.append(cut)
    cut.stdin.write(f"0s cut {active} to {BEHIND} for 30s\n".encode())
    cut.stdin.close()
    cut.stdout.readline()
    time.sleep(0.3)
    doomed.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(pages(0, 16, 2))), 0)
    time.sleep(0.2)
    doomed.aio_flush()
    time.sleep(0.5)
    os.kill(writer, signal.SIGSTOP)
    rack.kill(active, AHEAD)
    os.kill(writer, signal.SIGKILL)
    if not rack.wait(lambda: all(task["state"] != "running" for task in rack.status()["tasks"])):
        raise SetUpFailed("the writer was not declared dead")
    cut.terminate()
    cut.wait()

    before = read(rack)
    if CONTROL:
        rack.start(AHEAD)
        rack.healthy("v")
    rack.fw("down")
    rack.up_again()
    rack.healthy("v")
    after = read(rack)
    told = {pages(0, 16, 1): "the flushed contents", pages(0, 16, 2): "the dead task's write"}
    return before != after, f"reads gave {told.get(before)} before `down`, and {told.get(after)} after `up`"


main_with_rack(test)
