# id: mounts-6 at 0ef09670
"""A crash while a mount grows its file system leaves that at its old or its new size, and what is stored in it afterwards stays.

The mount's processor blade is killed during the growth. The volume is then used through `run --map`: `e2fsck` finds it sound,
and `debugfs` stores a file and syncs it, as a virtual machine would through an export. Then it is mounted again.
CONTROL=1 kills the blade after the mount has come up.
"""

import os
import subprocess
from pathlib import Path

from harness import CONTROL, PAGE, need, own_mounts
from regressions.storage.area import main_with_rack

MARK = b"fatewire is growing this volume\n"


def test(rack):
    def has_log():
        with open(rack.folder("r0-disk0") / "pages", "rb") as file:
            return any(any(os.pread(file.fileno(), 16, at + len(MARK))) for at in rack.find("r0-disk0", MARK))

    def mounted(script, blade="r0-proc1"):
        return "run", "--local", "64MiB", "--on", blade, "--volume", "v:folder", "--", "sh", "-c", script

    def mapped(*words):
        return rack.attempt("run", "--local", "64MiB", "--map", "v:disk", "--", *words)

    os.chdir(rack.root)
    rack.up(processors=2)
    rack("volume", "create", "v", "--size", "64MiB")
    rack(*mounted("echo old > folder/old"))
    rack("volume", "resize", "v", "--size", "256MiB")
    rack("fabric", "--latency", "0" if CONTROL else "30ms")  # Only widens the window.
    task = rack.launch(*rack.argv(*mounted("touch up; sleep 100", "r0-proc0")), stderr=subprocess.DEVNULL)
    need(rack.wait(lambda: os.path.exists("up") or not CONTROL and has_log(), 80, 0.002), "no growth")
    rack.kill("r0-proc0")
    task.wait(30)
    rack("fabric", "--clear")
    need(rack.wait(lambda: rack.volume("v")["tasks"] == 0), "the mount still runs")

    first = mapped("e2fsck", "-fy", "disk")
    if first.returncode == 125:
        return False, f"the half-grown volume was refused: {first.stderr.strip()}"
    Path("new").write_text("new\n" * PAGE)
    need(mapped("debugfs", "-w", "-R", "write new new", "disk").returncode == 0, "debugfs failed")
    need(mapped("sh", "-c", "sync disk && e2fsck -fn disk").returncode == 0, "the file system is not sound")

    found = rack.attempt(*mounted("head -c 20M /dev/urandom > folder/more; sync -f folder; cmp new folder/new"))
    last = mapped("e2fsck", "-fn", "disk")
    said = (found.stdout + found.stderr).strip()
    return last.returncode or found.returncode not in (0, 125), (
        f"after the crash e2fsck gave {first.returncode}; the next mount said {said!r}, and then e2fsck gave {last.returncode}"
    )


own_mounts()
main_with_rack(test, 115)
