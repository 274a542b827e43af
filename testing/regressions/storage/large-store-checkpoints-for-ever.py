#!/usr/bin/python3
# id: storage-6
# alone: it takes half of its time limit, and twice as long beside other tests
"""A blade whose volumes hold about 3.3 TiB (1.7 million index leaves) takes checkpoints for ever, and no restart helps.

No fault is injected. To fit on a test machine, the script writes one page in each 2 MiB, which gives the index that
dense data would, and the blades' disks are faultfs.c, which stores blocks of zeros compactly (about 1 GiB of memory).
It takes a few minutes. CONTROL=1 stops at 1.5 million leaves."""

import subprocess

import nbd
from harness import CONTROL, MIB, PAGE, SetUpFailed, say
from harness.disks import connect
from regressions.storage.area import check, fill, main_with_rack

LEAVES, STEP = 1_500_000 if CONTROL else 2_000_000, 100_000
DISKS = ["r0-disk0", "r0-disk1"]


def test(rack):
    rack.up("--blade-size", "8TiB", storage=2, disks=rack.fault_disk)
    rack.fw("volume", "create", "small", "--size", "16MiB")
    rack.fw("volume", "create", "big", "--size", "4TiB")
    small, big = rack.export("small", "big")
    disk = connect(small)
    fill(disk, 0, 256)
    disk.flush()
    for first in range(0, LEAVES, STEP):
        done = subprocess.run(
            [
                "fio",
                "--name=fill",
                "--ioengine=nbd",
                f"--uri={big}",
                "--bs=4k",
                f"--rw=write:{2 * MIB - PAGE}",
                f"--offset={first * 2 * MIB}",
                f"--size={STEP * 2 * MIB}",
                f"--number_ios={STEP}",
                "--iodepth=256",
                "--zero_buffers",
                "--end_fsync=1",
            ],
            capture_output=True,
            text=True,
            check=False,
        )
        say(f"{first + STEP} leaves:", "written" if done.returncode == 0 else "FAILED")
        if done.returncode:
            break
    say(rack.fw("events").stdout[-900:])
    rack.fw("down", "--timeout", "2s", check=False)
    rack.kill(*rack.names())
    rack.up_again(check=False)
    try:
        disk = rack.open("small")
        disk.pread(PAGE, 0)
    except (nbd.Error, SetUpFailed) as error:
        say(rack.fw("events").stdout[-900:])
        return True, f"after `down` and `up`, even the small volume is {rack.volume('small')['state']}: {error}"
    failed, wrong = check(disk, 0, 256)
    return bool(
        failed or wrong or done.returncode
    ), f"fio's status: {done.returncode}; unreadable: {len(failed)}; wrong: {len(wrong)}"


main_with_rack(test, 900)
