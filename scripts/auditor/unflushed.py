"""Every storage blade goes at once, in each way and with or without the switch, under writes that nobody has flushed."""

import contextlib
import itertools
import json
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from driver import send, wait_for

from . import witnesses
from .nbd import Refused
from .rack import AuditRack
from .scorecard import Scorecard

HABITS = ["busy", "idle", "clean"]
SWITCH = ["first", "meanwhile", "afterwards", "never"]


def strike(rack: AuditRack, draw: random.Random, how: str, switch: str) -> None:
    blades = [name for name, part in rack.rows("parts").items() if part["kind"] == "storage"]
    active = rack.having("active")
    if switch == "first":
        rack.pause(active)
    if how == "paused":
        rack.pause(*blades)
    elif how == "killed":
        rack.kill(*blades)
    else:
        for blade in blades:
            send(rack.pids[blade], signal.SIGTERM)
        rack.killed |= set(blades)
    time.sleep(draw.choice([0.02, 1.5]))
    if switch in ("first", "meanwhile"):
        rack.kill(active)
    time.sleep(1.5)
    rack.resume()
    if switch == "afterwards":
        if how != "paused":
            rack.start(*blades)
        time.sleep(draw.choice([0, 0.01, 0.05, 0.3]))
        rack.kill(active)
    rack.heal()


def play(rack: AuditRack, score: Scorecard, draw: random.Random, seconds: float) -> None:
    deadline, stop = time.monotonic() + seconds, threading.Event()
    watch = [witnesses.Witness(rack, score, stop, habit) for habit in HABITS]
    cases = list(itertools.product(["paused", "stopped", "killed"], SWITCH))

    def keep(witness: witnesses.Witness) -> None:
        while not stop.wait(0.1):
            with contextlib.suppress(RuntimeError, OSError, Refused):
                witness.turn()

    def all_have_read() -> bool:
        """Each witness has been through a round since now, so the last fault's ends are behind it."""
        rounds = [witness.rounds for witness in watch]
        return wait_for(lambda: all(witness.rounds > then for witness, then in zip(watch, rounds, strict=True)))

    with ThreadPoolExecutor() as threads:
        keepers = [threads.submit(keep, witness) for witness in watch]
        try:
            all_have_read()
            for how, switch in itertools.cycle(draw.sample(cases, len(cases))):
                if time.monotonic() > deadline:
                    break
                rack.log(f"storage {how}, switch {switch}")
                strike(rack, draw, how, switch)
                score.check("10", all_have_read(), f"storage {how}, switch {switch}: a volume did not resume")
                score.seen[f"all storage {how}"] += 1
        finally:
            stop.set()
    for keeper, witness in zip(keepers, watch, strict=True):
        keeper.result()
        witness.turn()
    spells = [spell for witness in watch for spell in witness.spells]
    (rack.folder / "spells.json").write_text(json.dumps([vars(spell) for spell in spells]))
    witnesses.judge(spells, rack.events("declared"), score)
