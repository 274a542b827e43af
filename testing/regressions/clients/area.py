"""Mounts, exports and services: a rack in the script's working folder, in a mount namespace of its own."""

import contextlib
import multiprocessing
import os
import signal
import time
from pathlib import Path

from harness import FATEWIRE, Rack, SetUpFailed, command_lines, main, own_mounts, read_proc, send, sh, until

LIBRARY_TASK = os.path.join(os.path.dirname(FATEWIRE), "library-task")


def main_with_rack(test):
    """As `main`, but gives `test` a rack that it has yet to start."""
    own_mounts()
    sh("mount", "--make-rshared", "/")  # Within this namespace only: as on a host with systemd.
    main(lambda: test(ClientsRack()))


class ClientsRack(Rack):
    """Every process of the script's finds this rack, and has its temporary files in the rack's scratch folder."""

    def __init__(self):
        super().__init__()
        os.environ.update(FATEWIRE_DIR=str(self.dir), TMPDIR=str(self.root))
        self.env = os.environ
        os.chdir(self.root)

    def up(self, processors=2, memory=2, storage=2, pipelines=2):
        super().up("--processors", processors, "--memory", memory, "--storage", storage, "--pipelines", pipelines)

    def start(self, *parts):
        until(f"{parts} to start", lambda: self.fw("start", *parts, check=False).returncode == 0, 20)

    def mount(self, volume, path, name, *more):
        self.fw("volume", "mount", volume, path, "--name", name, *more)

    def processes(self, *words):
        """Those with these arguments that have the rack's folder in their arguments or environment."""
        return [
            pid
            for pid, argv in command_lines()
            if pid != os.getpid() and all(word in argv for word in words)
            if str(self.dir) in " ".join(argv) or f"FATEWIRE_DIR={self.dir}\0" in read_proc(pid, "environ")
        ]

    def process(self, *words):
        found = self.processes(*words)
        if len(found) != 1:
            raise SetUpFailed(f"{len(found)} processes match {words}")
        return found[0]

    def signal(self, number, *parts):
        pids = [self.process("part", part) for part in parts]
        for pid in pids:
            os.kill(pid, number)
        return pids

    def crash(self, *parts):
        """Kills parts at the same instant."""
        pids = self.signal(signal.SIGSTOP, *parts)
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        until("the parts to exit", lambda: not any(self.processes("part", part) for part in parts), 10)
        time.sleep(0.3)

    def stop(self):
        os.chdir("/")
        for child in multiprocessing.active_children():
            child.kill()
        # Mounts go first. One that is killed just after its processor blade can hang for good (see clients-16).
        for pid in list(filter(serves_fuse, self.processes())):
            send(pid, signal.SIGKILL)
        time.sleep(0.05)
        for _ in range(3):
            for pid in self.processes():
                send(pid, signal.SIGKILL)
            time.sleep(0.2)


def disk_of(folder):
    """The sequence number of the disk behind a folder. Unlike a device number, it is never reused."""
    device = os.stat(folder).st_dev
    with contextlib.suppress(OSError):
        return Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/diskseq").read_text()


def is_replaced(folder, device):
    """Whether a live file system has taken the place of the one on that disk."""
    return disk_of(folder) not in (device, None) and sh("sync", folder, check=False).returncode == 0


def serves_fuse(pid):
    try:
        return any(os.readlink(f"/proc/{pid}/fd/{fd}") == "/dev/fuse" for fd in os.listdir(f"/proc/{pid}/fd"))
    except OSError:
        return False
