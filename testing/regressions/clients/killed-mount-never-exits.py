#!/usr/bin/python3
# id: clients-16
# alone: while the bug lasts, every loop mount on the host waits for it
"""A mount that is killed just after its processor blade can hang in the kernel for good, and block every later mount.

When its task fails, the mount's main thread shuts ext4 down, which writes through the process's own FUSE threads. SIGKILL
then ends those, and the main thread keeps /dev/fuse open for ever. Each round kills the processor blade, and the mount
as soon as that is in the call. After a hang the script tries to mount another volume, and then frees its own FUSE
connection through fusectl. Until then, for about two seconds, `mount -o loop` blocks on the whole host.
CONTROL=1 kills the mount 50 ms before its processor blade."""

import os
import signal
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
import subprocess

from harness import CONTROL, FATEWIRE, sh, until, wait
from regressions.clients.area import main_with_rack


def state(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[0]
    except OSError:
        return "gone"


def body(rack):
    rack.up()
    path = rack.path("mnt")
    os.mkdir("connections")
    sh("mount", "-t", "fusectl", "none", "connections")
    for volume in ("data", "other"):
        rack.fw("volume", "create", volume, "--size", "64MiB")
    for n in range(1, 41):
        rack.mount("data", path, f"m{n}", "--on", "r0-proc0")
        with open(f"{path}/file", "w") as file:
            file.write("x")
            file.flush()
            os.fsync(file.fileno())
        loop = os.path.basename(
            os.path.realpath(f"/sys/dev/block/{os.major(os.stat(path).st_dev)}:{os.minor(os.stat(path).st_dev)}")
        )
        connection = (
            sh("losetup", "--noheadings", "--output", "BACK-MAJ:MIN", "/dev/" + loop)
            .stdout.strip()
            .split(":")[1]
            .strip()
        )
        mount, processor = rack.task(f"m{n}")["pid"], rack.process("part", "r0-proc0")
        stat, end = os.open(f"/proc/{mount}/stat", os.O_RDONLY), time.time() + 0.1
        if not CONTROL:
            os.kill(processor, signal.SIGKILL)
            try:
                while time.time() < end and b") D " not in os.pread(stat, 100, 0):
                    pass
            except OSError:
                pass
        try:
            os.kill(mount, signal.SIGKILL)
        except ProcessLookupError:
            pass
        if CONTROL:
            time.sleep(0.05)
            os.kill(processor, signal.SIGKILL)
        os.close(stat)
        if not wait(lambda mount=mount: state(mount) in ("gone", "Z"), 0.7):
            try:
                other = subprocess.Popen(
                    [FATEWIRE, "volume", "mount", "other", rack.path("other"), "--on", "r0-proc1"],
                    stdout=subprocess.DEVNULL,
                )
                blocked = not wait(lambda other=other: other.poll() is not None, 1.3)
                stuck, where = (
                    state(mount),
                    [line.split()[1].split("+")[0] for line in Path(f"/proc/{mount}/stack").read_text().splitlines()][
                        :3
                    ]
                    if state(mount) == "D"
                    else [],
                )
            finally:
                if state(mount) == "D":
                    Path(f"connections/{connection}/abort").write_text("1")
            other.wait(20)
            if stuck == "D":
                return (
                    True,
                    f"round {n}: 2 s after SIGKILL the mount was still in {where}; another volume's mount was blocked meanwhile: {blocked}",
                )
        sh("umount", "--lazy", path)
        rack.start("r0-proc0")
        until("the task to fail", lambda n=n: rack.task(f"m{n}")["state"] != "running", 10)
    return False, "the killed mount exited in all 40 rounds"


main_with_rack(body)
