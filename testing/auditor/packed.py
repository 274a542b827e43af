"""Clients read and change a large region whose cold pages the blades pack, while its rebuilds are interrupted again and again."""

import random
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness.driver import wait_for

from .nbd import PAGE, Disk
from .rack import EXTENT, AuditRack
from .scorecard import Scorecard

OPTIONS = ["--memory", "6"]
PIPELINES = 6  # Enough that a rebuild finds an idle one to borrow.
PAGES = 5 * EXTENT
RUN = 64
WRITERS = 2
NOISE = random.Random(0).randbytes(2 * PAGE)


def image(page: int, version: int) -> bytes:
    """One in eight is zeros. The others compress to anything from a few bytes to not at all."""
    draw = hash((page, version))
    if draw % 8 == 0:
        return bytes(PAGE)
    head, start = struct.pack("QQ", page, version), (draw >> 8) % PAGE
    return (head + NOISE[start : start + (draw >> 24) % PAGE] + head * (PAGE // 16))[:PAGE]


class Model:
    """Each page's last version that was sent, and that was acknowledged."""

    def __init__(self, score: Scorecard) -> None:
        self.sent, self.acknowledged = [0] * PAGES, [0] * PAGES
        self.score, self.stop, self.context = score, threading.Event(), "at first"

    def check(self, disk: Disk, first: int, topic: str) -> None:
        oldest, data = self.acknowledged[first : first + RUN], disk.read(first, RUN)
        wrong = []
        for page, least in enumerate(oldest, first):
            found = data[(page - first) * PAGE : (page - first + 1) * PAGE]
            if not any(found == image(page, version) for version in range(least, self.sent[page] + 1)):
                wrong.append(f"{self.context}: page {page} gave {struct.unpack_from('QQ', found)}, not version {least}")
        self.score.tally(topic, RUN, wrong)

    def keep_reading(self, disk: Disk) -> None:
        """Half of the reads go to a few pages, which the blades then thaw."""
        while not self.stop.is_set():
            self.check(disk, random.randrange(random.choice([4 * RUN, PAGES - RUN])), "3")

    def keep_writing(self, disk: Disk, share: int) -> None:
        while not self.stop.wait(0.001):
            page = random.randrange(share, random.choice([4 * RUN, PAGES, PAGES, PAGES]), WRITERS)
            self.sent[page] += 1
            data = image(page, self.sent[page])
            disk.trim(page) if data == bytes(PAGE) and self.sent[page] % 2 else disk.write(page, data)
            self.acknowledged[page] = self.sent[page]


def interrupt_rebuilds(rack: AuditRack, model: Model, draw: random.Random) -> None:
    def targets() -> list[str]:
        return [it["rebuilding_on"] for it in rack.rows("regions")["cold"]["extents"] if it["rebuilding_on"]]

    victim = draw.choice(draw.choice(rack.rows("regions")["cold"]["extents"])["blades"])
    model.context = f"after the death of {victim}"
    rack.kill(victim)
    wait_for(targets, 10)
    for _ in range(3):
        time.sleep(draw.uniform(0.1, 1))
        if not (building := targets()):
            break
        fault, active = draw.choice(["takeover", "takeover", "silent switch", "late target"]), rack.having("active")
        model.score.seen[f"packed rebuilds that met a {fault}"] += 1
        if fault == "takeover":
            rack.kill(active)
            rack.start(active)
        else:
            rack.pause(active if fault == "silent switch" else draw.choice(building))
            time.sleep(0.5)
            rack.resume()
        wait_for(lambda: any(part["role"] == "standby" for part in rack.rows("parts").values()))
        rack.pids |= {name: part["pid"] for name, part in rack.rows("parts").items() if part["kind"] == "switch"}
    rack.heal()


def play(rack: AuditRack, score: Scorecard, draw: random.Random, seconds: float) -> None:
    rack.must("region", "create", "cold", "--size", str(PAGES * PAGE), "--fate", "steady")
    uri, model = rack.export("user", ["cold"])["cold"], Model(score)
    disk = Disk(uri)
    for first in range(0, PAGES, RUN):
        disk.write(first, b"".join(image(page, 0) for page in range(first, first + RUN)))
    deadline = time.monotonic() + seconds
    with ThreadPoolExecutor() as threads:
        clients = [threads.submit(model.keep_writing, Disk(uri), share) for share in range(WRITERS)]
        clients.append(threads.submit(model.keep_reading, Disk(uri)))
        try:
            while time.monotonic() < deadline and not score.failures:
                interrupt_rebuilds(rack, model, draw)
                score.check("1", rack.call("scrub").returncode == 0, f"{model.context}: the copies differ")
                for first in range(0, PAGES, RUN):
                    model.check(disk, first, "1")
        finally:
            model.stop.set()
    for client in clients:
        client.result()
    score.check("7", not rack.deaths(), f"these died, though no last copy did: {rack.deaths()}")
