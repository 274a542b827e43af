# id: mounts-2 at 0ef09670
"""A mount refuses a volume that holds data, even if a mount was once interrupted while it formatted that volume.

The first mount's processor blade is killed during the format. The tenant then uses the volume as a raw disk: it gets
a partition table, which leaves the 440 bytes of boot code alone, and data is written and flushed in the partition. Then it is mounted by mistake.
CONTROL=1 leaves the first mount out.
"""

import struct
import subprocess

from harness import CONTROL, MIB, PAGE, need, own_mounts
from regressions.storage.area import check, fill, main_with_rack

FIRST, COUNT = MIB // PAGE, 256


def test(rack):
    rack.up(processors=2)
    rack("volume", "create", "v", "--size", "64GiB")
    if not CONTROL:
        rack("fabric", "--latency", "10ms")  # Only widens the window.
        words = rack.argv("volume", "mount", "v", rack.path("first"), "--name", "first", "--on", "r0-proc0")
        mount = rack.launch(*words, stderr=subprocess.DEVNULL)
        need(rack.wait(lambda: mount.poll() is not None or rack.find("r0-disk0", b"fatewire has begun"), 30, 0.002), "no format")
        rack.kill("r0-proc0")
        need(mount.wait(30), "the format was not interrupted")
        rack("fabric", "--clear")
        need(rack.wait(lambda: rack.task("first")["state"] != "running"), "the mount still runs")

    disk = rack.open("v")
    # An MBR table with one partition from 1 MiB on.
    table = struct.pack("<IH", 0x12345678, 0) + struct.pack("<B3sB3sII", 0, b"\x20\x21\0", 0x83, b"\xfe\xff\xff", 2048, 1 << 21)
    disk.pwrite(table.ljust(70, b"\0") + b"\x55\xaa", 440)
    fill(disk, FIRST, COUNT)
    disk.flush()
    disk.shutdown()
    rack("stop", rack.last_export)

    mounted = rack.attempt("run", "--local", "16MiB", "--volume", f"v:{rack.path('second')}", "--", "true")
    _failed, wrong = check(rack.open("v"), FIRST, COUNT)
    return wrong, f"the mount gave {mounted.returncode} {mounted.stderr.strip()!r}; {len(wrong)} of {COUNT} flushed pages are gone"


own_mounts()
main_with_rack(test, 110)
