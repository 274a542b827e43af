# id: mounts-1 at 0ef09670
"""A flush on one NBD connection makes the acknowledged writes of all connections durable, also after `volume resize`.

Connection A is open while the volume grows. Connection B writes a page in the old room and one in the new. A flushes.
Then the disks of all storage blades lose power. The volume had used up the capacity of its blades, so the new extent is on others.
MODE=map: the flush is an `fsync` of a `run --map` task that started before the resize.
CONTROL=1 resizes before the flusher has started.
"""
# variants: MODE=map

import signal
import subprocess
import sys
from pathlib import Path

from harness import CONTROL, MIB, MODE, PAGE, need, own_mounts, sh
from harness.disks import connect, read
from regressions.storage import area
from regressions.storage.area import main_with_rack, page

OLD, NEW = 5, 256 * MIB // PAGE + 5
FSYNC = "import os,sys; f=os.open(sys.argv[1],os.O_RDWR); print(flush=True); input(); os.fsync(f); print('ok',flush=True); input()"


def test(rack):
    blades = [f"r0-disk{number}" for number in range(6)]
    source = Path(area.__file__).with_name("faultfs.c")
    rack.build(str(source), *sh("pkg-config", "--cflags", "--libs", "fuse3").stdout.split())
    rack.up("--blade-size", "256MiB", storage=6, disks=rack.fault_disk)
    rack("volume", "create", "v", "--size", "256MiB")
    if CONTROL:
        rack("volume", "resize", "v", "--size", "272MiB")
    (uri,) = rack.export("v")
    if MODE == "map":
        words = rack.argv("run", "--local", "64MiB", "--map", f"v:{rack.path('f')}", "--", sys.executable, "-c", FSYNC, rack.path("f"))
        task = rack.launch(*words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
        need(task.stdout.readline(), "the task did not start")
    else:
        early = connect(uri)
    rack("volume", "resize", "v", "--size", "272MiB")
    need(rack.wait(lambda: connect(uri).get_size() == 272 * MIB), "the export has kept its size")

    late = connect(uri)
    for version in 1, 2:
        for number in OLD, NEW:
            late.pwrite(page(number, version), number * PAGE)
        if version == 1:
            late.flush()
    if MODE == "map":
        task.stdin.write("\n")
        if task.stdout.readline() != "ok\n":
            return False, "the fsync was not confirmed"
    else:
        try:
            early.flush()
        except Exception as error:  # noqa: BLE001
            return False, f"the flush was not confirmed: {error}"

    rack.send(signal.SIGSTOP, *blades)
    rack.kill(*blades)
    for blade in blades:
        rack.tell(blade, "cut 0 1")
    rack.start(*blades)
    rack.healthy("v")
    disk = rack.open("v")
    found = {number: need(read(disk, PAGE, number * PAGE, 30), "no answer") for number in (OLD, NEW)}
    lost = [number for number, data in found.items() if data != page(number, 2)]
    return lost, f"after version 2 was written and flushed, the old room has {found[OLD][:25]} and the new {found[NEW][:25]}"


own_mounts()
main_with_rack(test, 110)
