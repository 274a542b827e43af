# id: mounts-3 at 0ef09670
"""A mount refuses a file system that it cannot recover, or else keeps its synced files over a crash.

An image is copied to the volume through NBD, and mounted. A program writes files, and syncs each one and its folder. Its processor blade
is killed. At the next mount a second program writes more files, and a third reads them all.
MODE=ext2 (the default) makes the image with mkfs.ext2, and MODE=nojournal with `mkfs.ext4 -O ^has_journal`.
CONTROL=1 makes it with plain mkfs.ext4.
"""
# variants: MODE=nojournal

import subprocess
import sys

from harness import CONTROL, MODE, need, own_mounts, sh
from regressions.storage.area import main_with_rack

PROGRAM = """
import os, sys, time
folder, step = sys.argv[1:]
def content(name): return name.encode().ljust(16, b'.') * 1024
if step == 'read':
    for name in (f'old{n}' for n in range(20)):
        try:
            found = open(f'{folder}/{name}', 'rb').read()
            if found != content(name): print(f'{name} holds {found[:8]}')
        except OSError as error: print(f'{name}: {error.strerror}')
    sys.exit()
for name in (f'{step}{n}' for n in range(20)):
    with open(f'{folder}/{name}', 'wb', 0) as file:
        file.write(content(name))
        os.fsync(file.fileno())
    os.fsync(os.open(folder, os.O_RDONLY))
print('synced', flush=True)
if step == 'old': time.sleep(100)
"""


def test(rack):
    def words(step, blade):
        folder = rack.path("folder")
        return "run", "--local", "64MiB", "--on", blade, "--name", step, "--volume", f"v:{folder}", "--", sys.executable, "-c", PROGRAM, folder, step

    rack.up(processors=2)
    rack("volume", "create", "v", "--size", "64MiB")
    mkfs = ["mkfs.ext4"] if CONTROL else ["mkfs.ext4", "-O", "^has_journal"] if MODE == "nojournal" else ["mkfs.ext2"]
    sh(*mkfs, "-q", "-b", 4096, rack.path("image"), "64M")
    sh("qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", rack.path("image"), rack.export("v")[0])
    rack("stop", rack.last_export)

    writer = rack.launch(*rack.argv(*words("old", "r0-proc0")), stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    if writer.stdout.readline() != "synced\n":
        need(writer.wait(30) == 125 and not CONTROL, "the writer failed")
        return False, f"it was refused: {writer.stderr.read().strip()}"
    rack.kill("r0-proc0")
    writer.wait(30)
    need(rack.wait(lambda: rack.task("old@v")["state"] != "running"), "the mount still runs")
    second = rack.attempt(*words("new", "r0-proc1"))
    bad = rack(*words("read", "r0-proc1")).splitlines()
    return bad, f"{len(bad)} of 20 synced files are damaged: {bad[:3]}; the second writer gave {second.returncode} {second.stderr[-80:]!r}"


own_mounts()
main_with_rack(test, 110)
