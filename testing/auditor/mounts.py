"""Many threads write and sync files on a mounted volume, while blades, the switch and the mount itself are killed."""

import contextlib
import itertools
import mmap
import os
import random
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.driver import send

from .history import stamp, value_of
from .nbd import PAGE
from .rack import AuditRack
from .scorecard import Scorecard

FILES, PAGES = 48, 64
FAULTS = ["disk", "active", "paused disk", "mount", "processor", "all disks"]


class File:
    """A file with the values that each page may hold after a crash. The last is the one that it must hold until then."""

    def __init__(self, path: Path, is_direct: bool) -> None:
        self.path, self.flags = path, os.O_RDWR | os.O_DIRECT * is_direct
        self.allowed, self.serials = [[0] for _ in range(PAGES)], itertools.count(1)

    def read(self, descriptor: int) -> list[int]:
        buffer = mmap.mmap(-1, PAGES * PAGE)
        os.preadv(descriptor, [buffer], 0)
        return [value_of(self.path.name, page, buffer[page * PAGE : (page + 1) * PAGE]) for page in range(PAGES)]

    def recover(self, score: Scorecard, context: str) -> None:
        with self.path.open("rb") as file:
            for page, value in enumerate(self.read(file.fileno())):
                score.check("2", value in self.allowed[page], f"{context}: page {page} of {self.path.name} gave {value}")
                self.allowed[page] = [value]
            os.fsync(file)

    def keep_writing(self, score: Scorecard, stop: threading.Event) -> None:
        with open(os.open(self.path, self.flags), "rb+", buffering=0) as file:
            while not stop.is_set():
                first, value = random.randrange(PAGES), next(self.serials)
                pages = range(first, min(first + random.choice([1, 1, 2, 40]), PAGES))
                buffer = mmap.mmap(-1, len(pages) * PAGE)
                for page in pages:
                    buffer.write(stamp(self.path.name, page, value))
                    self.allowed[page].append(value)
                if os.pwrite(file.fileno(), buffer, first * PAGE) < len(buffer):
                    raise OSError("a short write")
                if value % 3 == 0:
                    os.fsync(file)
                    self.allowed = [values[-1:] for values in self.allowed]
                    score.seen["syncs on a mount"] += 1
                if value % 16 == 0:
                    latest = [values[-1] for values in self.allowed]
                    score.check("3", self.read(file.fileno()) == latest, f"{self.path.name} is not as it was written")


def strike(rack: AuditRack, draw: random.Random, task: str, fault: str) -> None:
    disks = rack.rows("volumes")["files"]["extents"][0]["blades"]
    if fault == "mount":
        send(rack.rows("tasks")[task]["pid"], signal.SIGKILL)
    elif fault == "paused disk":
        rack.pause(draw.choice(disks))
    else:
        victims = {"disk": [draw.choice(disks)], "all disks": disks, "processor": ["r0-proc0"]}
        rack.kill(*victims.get(fault) or [rack.having(fault)])
    time.sleep(2)
    rack.heal()


def play(rack: AuditRack, score: Scorecard, draw: random.Random, seconds: float) -> None:
    deadline, folder = time.monotonic() + seconds, rack.folder / "mounted"
    rack.must("volume", "create", "files", "--size", "60MiB")
    files = [File(folder / f"file{number}", number % 4 > 0) for number in range(FILES)]
    context = "at first"
    with contextlib.ExitStack() as afterwards:
        afterwards.callback(lambda: subprocess.call(["umount", "--lazy", "--quiet", folder]))
        for number, fault in enumerate(itertools.cycle(draw.sample(FAULTS, len(FAULTS)))):
            task, stop = f"mount{number}", threading.Event()
            rack.must("volume", "mount", "files", folder, "--name", task, "--on", "r0-proc0")
            for file in files:
                if number == 0:
                    file.path.touch()
                file.recover(score, context)
            if time.monotonic() > deadline:
                rack.must("stop", task)
                return
            with ThreadPoolExecutor(FILES) as threads:
                writers = [threads.submit(file.keep_writing, score, stop) for file in files]
                try:
                    time.sleep(draw.uniform(0.2, 1.5))
                    strike(rack, draw, task, fault)
                finally:
                    stop.set()
            context, errors = f"after the fault of {fault}", {repr(it.exception()) for it in writers if it.exception()}
            has_died = task in rack.deaths()
            score.check("7", not has_died or fault in FAULTS[3:], f"{context}: the mount died")
            score.check("10", has_died or not errors, f"{context}: a living mount gave {errors}")
            rack.call("stop", task)
