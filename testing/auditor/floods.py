"""Sends deep queues of long, unaligned commands during stalls, deaths and rebuilds, and compares every byte read."""

import itertools
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from .nbd import Disk
from .rack import EXTENT, PROCESSORS, SIZE, AuditRack
from .scorecard import Scorecard
from .storm import inject_faults

TARGETS = [("region", "mirrored"), ("region", "triple"), ("volume", "mirrored")]
SPAN = 48 << 20  # More than an export reads ahead in a stall.
FIRST = EXTENT * 4096 - SPAN // 2
FAULTS = ["memory", "active", "storage", "both switches", "blink", "move"]


def pieces(draw: random.Random) -> list[tuple[int, int]]:
    """Returns byte ranges that do not overlap, in random order. They are either a few long ones or many short ones."""
    span = draw.choice([SPAN, SPAN // 16])
    first = draw.randint(0, SPAN - span)
    ends = sorted(draw.sample(range(first, first + span), draw.choice([40, 400, 2000])))
    ranges = list(itertools.pairwise(ends))
    return draw.sample(ranges, len(ranges) * 7 // 8)


def differences(model: bytearray, ranges: list[tuple[int, int]], answers: list[bytes]) -> list[tuple[int, int]]:
    return [(start, end) for (start, end), data in zip(ranges, answers, strict=True) if data != model[start:end]]


def flood(name: str, writer: Disk, reader: Disk, draw: random.Random, stop: threading.Event) -> Scorecard:
    """Writes through one processor blade, and reads through another."""
    score, model, noise = Scorecard("floods"), bytearray(SPAN), draw.randbytes(2 * SPAN)
    while not stop.wait(0.2):
        ranges, shift = pieces(draw), draw.randrange(SPAN)
        for start, end in ranges:
            model[start:end] = noise[shift + start : shift + end]
        writer.at_once([(FIRST + start, end - start, bytes(model[start:end])) for start, end in ranges])
        ranges = pieces(draw)
        answers = reader.at_once([(FIRST + start, end - start, b"") for start, end in ranges])
        score.tally("3", len(ranges), [f"{name}: bytes {it} are wrong" for it in differences(model, ranges, answers)])
        score.seen["MiB read in floods"] += sum(map(len, answers)) >> 20
    return score


def play(rack: AuditRack, score: Scorecard, draw: random.Random, seconds: float) -> None:
    deadline, stop = time.monotonic() + seconds, threading.Event()
    with ThreadPoolExecutor() as threads:
        clients = []
        try:
            for number, (kind, fate) in enumerate(TARGETS):
                rack.must(kind, "create", name := f"flooded{number}", "--size", SIZE, "--fate", fate)
                writer, reader = (rack.attach(name, "--on", on)[1] for on in draw.sample(PROCESSORS, 2))
                clients.append(threads.submit(flood, name, writer, reader, random.Random(draw.random()), stop))
            for kind in itertools.cycle(draw.sample(FAULTS, len(FAULTS))):
                if time.monotonic() > deadline:
                    break
                time.sleep(1)
                if kind == "both switches":
                    rack.kill("r0-switch0", "r0-switch1", settle=4)
                elif kind == "blink":
                    for name in ("flooded0", "flooded2"):
                        rack.pause(draw.choice((rack.rows("regions") | rack.rows("volumes"))[name]["blades"]))
                        time.sleep(0.4)
                        rack.resume()
                elif kind == "move":
                    rack.rearrange(draw, ["flooded0", "flooded1"])
                else:
                    inject_faults(rack, score, draw, [kind])
                rack.heal()
                scrub = rack.call("scrub")
                score.check("1", scrub.returncode == 0, f"scrub: {scrub.stdout} {scrub.stderr}")
        finally:
            stop.set()
    for client in clients:
        score.absorb(client.result())
