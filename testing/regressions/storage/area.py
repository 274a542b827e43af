"""Volumes and their disks: pages that can be found in a blade's file, and disks that fill up or fail."""

import hashlib
import json
import os
import signal
import subprocess
from functools import partial

import harness
import nbd
from harness import MIB, PAGE, Rack, SetUpFailed, main, unmount_beneath
from harness.disks import connect

# The first block of a blade's file that can hold a page.
FIRST_SLOT = 4098

sh = partial(harness.sh, timeout=120)


def main_with_rack(test, seconds=240):
    """As `main`, but gives `test` a rack that it has yet to start, and a time limit."""

    def late(*_):
        raise SetUpFailed("the script ran out of time")

    def timed_test():
        signal.signal(signal.SIGALRM, late)
        signal.alarm(seconds)
        try:
            return test(StorageRack())
        finally:
            signal.alarm(0)

    main(timed_test)


class StorageRack(Rack):
    timeout, stop_timeout = 90, 25

    def __init__(self):
        super().__init__(name="r")
        # `helpers` are processes that must outlast the parts, as their disks' servers do.
        self.helpers, self.exports, self.last_export = [], 0, None

    def up(self, *more, storage=2, pipelines=2, processors=1, disks=None):
        """`disks(part)` mounts a disk on a storage blade's folder, while the still empty rack is down."""
        super().up("--processors", processors, "--memory", 2, "--storage", storage, "--pipelines", pipelines, *more)
        if disks:
            self.fw("down")
            for number in range(storage):
                disks(f"r0-disk{number}")
            self.up_again()

    def active_switch(self):
        return self.part("active")["name"]

    def names(self):
        return [part["name"] for part in json.loads((self.dir / "cluster.json").read_text())["parts"]]

    def kill(self, *parts, sig=signal.SIGKILL):
        if sig == signal.SIGKILL and len(parts) > 1:
            self.send(signal.SIGSTOP, *parts)  # so that they all end at the same moment
        super().kill(*parts, sig=sig)

    def wait(self, test, seconds=30, step=0.05):
        """Whether `test` comes true. Meanwhile its commands may fail, and its rows may be missing."""

        def holds():
            try:
                return bool(test())
            except (SetUpFailed, StopIteration):
                return False

        return harness.wait(holds, seconds, step)

    def healthy(self, name, seconds=60):
        if not self.wait(lambda: self.volume(name)["state"] == "healthy", seconds):
            raise SetUpFailed(f"not healthy: {self.volume(name)}")

    def has_forked(self, name):
        return "have gone different ways" in (self.volume(name)["cause"] or "")

    def export(self, *names, more=()):
        self.exports += 1
        self.last_export = name = f"e{self.exports}"
        return super().export(*names, "--name", name, "--socket", self.root / f"{name}.nbd", *more)

    def open(self, name, more=()):
        return connect(self.export(name, more=more)[0])

    def scrub(self):
        done = self.fw("scrub", "--json", check=False)
        return done.returncode, json.loads(done.stdout or "{}")

    def find(self, part, needle):
        """The offsets of the blocks of a blade's file that start with `needle`."""
        found, offset = [], FIRST_SLOT * PAGE
        with open(self.folder(part) / "pages", "rb") as file:
            file.seek(offset)
            while block := file.read(PAGE):
                if block.startswith(needle):
                    found.append(offset)
                offset += PAGE
        return found

    def flip(self, part, offset):
        with open(self.folder(part) / "pages", "r+b", buffering=0) as file:
            byte = os.pread(file.fileno(), 1, offset)
            os.pwrite(file.fileno(), bytes([byte[0] ^ 1]), offset)
            os.fsync(file.fileno())

    def flip_page(self, part, number, version=0):
        found = self.find(part, page(number, version))
        if not found:
            raise SetUpFailed(f"page {number} is not in the file of {part}")
        for offset in found:
            self.flip(part, offset + 1000)

    def own_disk(self, part, mib):
        """Gives a blade its own ext4 disk. Returns the disk's image."""
        image = f"{self.root}/{part}.img"
        sh("truncate", "--size", str(mib * MIB), image)
        sh(*os.environ.get("MKFS", "mkfs.ext4 -q -m 0 -b 4096").split(), image)
        sh("mount", "-o", "loop", image, self.folder(part))
        return image

    def fault_disk(self, part):
        """Gives a blade a disk of faultfs.c."""
        binary = self.path("faultfs")
        if not os.path.exists(binary):
            self.build("faultfs.c", *sh("pkg-config", "--cflags", "--libs", "fuse3").stdout.split())
        self.helpers.append(subprocess.Popen([binary, "-f", self.folder(part)], stderr=subprocess.DEVNULL))
        if not self.wait(lambda: os.path.ismount(self.folder(part)), 10):
            raise SetUpFailed("faultfs did not mount")

    def tell(self, part, command):
        """Sends a command to a blade's faultfs."""
        os.setxattr(self.folder(part), "user.command", command.encode())

    def stop(self):
        super().stop()
        unmount_beneath(self.root)
        for helper in self.helpers:
            helper.kill()
            helper.wait()


def page(number, version=0):
    """A page that names itself, so that it can be found in a blade's file."""
    head = b"PAGE%010dV%010d" % (number, version)
    return (head + hashlib.sha256(head).digest() * 128)[:PAGE]


def pages(first, count, version=0):
    return b"".join(page(n, version) for n in range(first, first + count))


def fill(handle, first, count, version=0):
    for at in range(first, first + count, 256):
        handle.pwrite(pages(at, min(256, first + count - at), version), at * PAGE)


def check(handle, first, count, version=0):
    """Reads pages. Returns those that gave an error, and those that gave other bytes."""
    failed, wrong = [], []
    for number in range(first, first + count):
        try:
            if bytes(handle.pread(PAGE, number * PAGE)) != page(number, version):
                wrong.append(number)
        except nbd.Error:
            failed.append(number)
    return failed, wrong
