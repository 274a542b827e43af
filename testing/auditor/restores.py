"""Restores and wipes any of the controller's logs and the storage blades' disks, and looks for erased writes.

A round has five stages, the first three under load:

1. Faults, moves and backups. No answer may lack a flushed write.
2. Some parts stop, and some of their folders go back to a backup or are wiped. Writes that lay only there are forgiven.
3. The parts return a few at a time, among more faults, forced recoveries, accepted losses, choices and restores of logs.
4. With every part up, each flushed write must be served, or lie in a copy that `volume choose` brings back.
5. Going back and forth between the sides of a fork, and writing to each, must leave each side as it was.

A region is under load throughout. It may be tainted or lost, but no answer of it may ever lack an acknowledged write.
"""

import random
import re
import shutil
import subprocess
import time
from pathlib import Path
from typing import NamedTuple

from harness.driver import Json, has_exited, wait_for

from .ledger import NONE, Ledger, Writes, span
from .rack import SPECIFICATION, AuditRack
from .scorecard import Scorecard

LOGS = ["ctl0", "ctl1", "ctl2"]
DISKS = [f"r0-disk{i}" for i in range(4)]
MEMORY = [f"r0-mem{i}" for i in range(3)]
PARTS = [*LOGS, *DISKS, *MEMORY, "r0-switch0", "r0-switch1", "r0-proc0"]
OPTIONS = ["--processors", "1", "--memory", "3", "--storage", "4", "--pipelines", "2", "--blade-size", "2GiB"]
VOLUMES = {  # Each one's class, and its number of extents.
    "one": ("unmirrored", 1),
    "two": ("mirrored", 1),
    "three": ("triple", 1),
    "wide-one": ("unmirrored", 3),
    "wide-two": ("mirrored", 3),
}
SERVING = ("healthy", "degraded")
FORCE = re.compile(r"`fatewire (controller replace \S+ --force)`")


class Backup(NamedTuple):
    """Copies of every log and disk, and the writes of each volume that each disk had."""

    folder: Path
    holds: dict[str, dict[str, Writes]]


class Parts:
    """Stops, starts and copies the rack's parts. It needs no controller for that."""

    def __init__(self, rack: AuditRack) -> None:
        self.rack = rack
        self.cuts: list[subprocess.Popen[bytes]] = []

    def running(self) -> set[str]:
        for part in PARTS:
            if pid := re.search(r"\d+", (self.rack.folder / "rack/locks" / part).read_text()):
                self.rack.pids[part] = int(pid[0])
        return {part for part in PARTS if self._is_running(part)}

    def _is_running(self, part: str) -> bool:
        try:
            command = Path(f"/proc/{self.rack.pids[part]}/cmdline").read_bytes()
        except OSError:
            return False
        return bytes(self.rack.folder) in command and not has_exited(self.rack.pids[part])

    def away(self) -> set[str]:
        return set(PARTS) - self.running() | self.rack.paused

    def kill(self, *parts: str) -> None:
        self.rack.kill(*self.running() & set(parts), settle=0.01)
        self.rack.killed.clear()

    def pause(self, *parts: str) -> None:
        self.rack.pause(*self.running() & set(parts))

    def start(self, *parts: str) -> None:
        # A part that is executing itself afresh looks stopped for a moment, and `start` then refuses the whole list.
        for _ in range(3):
            stopped = sorted(set(parts) - self.running())
            if not stopped or "already running" not in self.rack.attempt("start", *stopped, seconds=5).stderr:
                return

    def cut(self, step: str) -> None:
        """Plays one step of `fatewire inject`, in the background."""
        self.rack.log(step)
        plan = self.rack.folder / f"plan{len(self.cuts)}"
        plan.write_text(f"0s {step}\n")
        with (self.rack.folder / "inject.log").open("a") as log:
            self.cuts.append(subprocess.Popen([*self.rack.command, "inject", plan], stdout=log, stderr=log))

    def mend(self) -> None:
        self.rack.resume()
        for cut in self.cuts:
            cut.wait()

    def save(self, folder: Path, parts: list[str]) -> None:
        folder.mkdir(parents=True)
        subprocess.run(["cp", "-a", "--sparse=always", *map(self._folder, parts), folder], check=True)

    def put_back(self, part: str, backup: Path | None) -> None:
        self.rack.log(f"restore {part} from {backup.name}" if backup else f"wipe {part}")
        shutil.rmtree(self._folder(part))
        if backup:
            subprocess.run(["cp", "-a", "--sparse=always", backup / part, self._folder(part)], check=True)
        else:
            self._folder(part).mkdir()

    def _folder(self, part: str) -> Path:
        return self.rack.folder / "rack/parts" / part


class Restorer:
    """Plays the rounds on one rack."""

    def __init__(self, rack: AuditRack, score: Scorecard, draw: random.Random) -> None:
        self.rack, self.score, self.draw = rack, score, draw
        self.parts = Parts(rack)
        self.ledgers = [Ledger(rack, "volume", name, *shape) for name, shape in VOLUMES.items()]
        self.region = Ledger(rack, "region", "memory", "mirrored")
        self.has_replaced_disks = self.has_wiped_logs = False  # In this round.
        self.backups: list[Backup] = []

    def some(self, parts: list[str], chance: float) -> list[str]:
        return [part for part in parts if self.draw.random() < chance]

    def some_backup(self) -> Backup:
        return self.draw.choice(self.backups[-self.draw.choice([1, 4]) :])

    def volumes(self) -> dict[str, Json] | None:
        """Returns the volumes' rows, or None unless the controller and a switch serve."""
        status = self.rack.current_status()
        return {row["name"]: row for row in status["volumes"]} if status else None

    def observe(self) -> None:
        flushed, rows, away = [it.current for it in self.ledgers], self.volumes(), self.parts.away()
        for ledger, writes in zip(self.ledgers, flushed, strict=True):
            if rows and rows[ledger.name]["state"] in SERVING:
                ledger.observe(rows[ledger.name], writes, away)
            else:  # A copy may have moved unseen.
                ledger.holds = {blade: held for blade, held in ledger.holds.items() if blade in away}

    def count(self, what: str) -> None:
        self.score.seen[what] += 1

    def back_up(self, is_cold: bool) -> None:
        if is_cold:
            self.parts.mend()
            time.sleep(0.5)  # Blades that were declared dead meanwhile rejoin.
        self.observe()
        if is_cold:
            self.rack.attempt("down", seconds=60)
        self.parts.pause(*LOGS, *DISKS)
        folder = self.rack.folder / f"backups/{len(self.backups)}"
        self.parts.save(folder, LOGS + DISKS)
        self.backups.append(Backup(folder, {it.name: dict(it.holds) for it in self.ledgers}))
        self.rack.log(f"backup {folder.name}, {is_cold=}")
        self.rack.resume()
        if is_cold:
            self.parts.start(*PARTS)
            wait_for(self.volumes, 10)

    def fault(self) -> None:
        """Plays one step that touches no folder."""
        draw, disk = self.draw, self.draw.choice(DISKS)
        step = draw.choice(["move", "move", "move", "kill", "kill", "pause", "cut", "drain", "undrain", "start", "start"])
        part = draw.choice([disk, disk, draw.choice(MEMORY), draw.choice(PARTS)])
        self.count(step)
        if step == "move":
            name = draw.choice(self.ledgers).name
            if blades := (self.volumes() or {}).get(name, {}).get("blades"):
                target = draw.choice([it for it in DISKS if it not in blades] or DISKS)
                self.rack.attempt("volume", "move", name, "--from", draw.choice(blades), "--to", target, seconds=3)
        elif step == "kill":
            self.parts.kill(part)
        elif step == "pause":
            self.parts.pause(part)
        elif step == "cut":
            others = draw.choice(["others", "active", ",".join(LOGS)])
            self.parts.cut(f"cut {part} {draw.choice(['and', 'to'])} {others} for {draw.randint(1, 5)}s")
        elif step == "start":
            self.rack.resume()
            self.parts.start(*self.some(PARTS, 0.7))
        else:
            self.rack.attempt(step, disk, *["--no-wait"] * (step == "drain"), seconds=3)
        time.sleep(draw.uniform(0.1, 1))

    def load(self, ledger: Ledger) -> None:
        ledger.extent = self.draw.randrange(len(ledger.ends))
        ledger.load()

    def live(self) -> None:
        for ledger in [*self.ledgers, self.region]:
            self.load(ledger)
        for step in range(self.draw.randint(3, 7)):
            if not self.backups or self.draw.random() < (0.15 if step else 0.8):
                time.sleep(0.3)
                self.back_up(is_cold=self.draw.random() < 0.2)
            self.observe()
            self.fault()
            self.delete_copies(0.3)

    def is_detectable(self, ledger: Ledger, sources: dict[str, Backup | None]) -> bool:
        """Whether the rack can tell what went back: only logs since the last doubt, or disks while a member stays."""
        if sources.keys() <= set(DISKS):
            return any(ledger.current and held >= ledger.observed for it, held in ledger.holds.items() if it not in sources)
        oldest = min((self.backups.index(it) for it in sources.values() if it), default=len(self.backups))
        return sources.keys() <= set(LOGS) and not self.has_replaced_disks and oldest >= ledger.doubted_backups

    def tamper(self, logs: list[str], disks: list[str], usual: Backup) -> dict[str, Backup | None]:
        """Stops these parts and maybe others, and gives each a backup or an empty folder."""
        draw = self.draw
        # A paused blade that `down` woke could have its copy rebuilt, after the ledgers had counted on it.
        how = draw.choice(["power", "some", "some", "power" if self.rack.paused else "down"])
        self.rack.log(f"tamper after {how}")
        if how == "down":
            self.rack.attempt("down", seconds=60)
        spared = self.some([it for it in PARTS if it not in logs + disks], 0.7 * (how == "some"))
        spared += MEMORY * (draw.random() < 0.6)
        self.parts.kill(*(it for it in PARTS if it not in spared))
        weights = draw.choice([[1, 0, 0], [6, 2, 2]])
        sources = {it: draw.choices([usual, draw.choice(self.backups), None], weights)[0] for it in logs + disks}
        self.replace(sources)
        return sources

    def replace(self, sources: dict[str, Backup | None]) -> None:
        for ledger in self.ledgers:
            ledger.is_exact &= self.is_detectable(ledger, sources)
        self.has_replaced_disks |= not sources.keys().isdisjoint(DISKS)
        self.has_wiped_logs |= any(log in sources and sources[log] is None for log in LOGS)
        for part, backup in sources.items():
            self.parts.put_back(part, backup.folder if backup else None)
            self.count(f"{'log' if part in LOGS else 'disk'}s {'restored' if backup else 'wiped'}")

    def restore(self) -> None:
        self.observe()
        usual = self.some_backup()
        logs = self.draw.choice([LOGS, LOGS, self.some(LOGS, 0.6), []])
        disks = self.some(DISKS, self.draw.choice([0, 0.3, 0.5, 0.7]))
        # The hardest case is a log and members that agree with each other, while a later copy lies elsewhere.
        moved = [it.name for it in self.ledgers if it.holds.keys() - usual.holds[it.name].keys()]
        if moved and self.draw.random() < 0.5:
            logs, disks = LOGS, sorted(usual.holds[self.draw.choice(moved)])
        before = [(it.holds, it.current) for it in self.ledgers]
        for ledger in self.ledgers if disks else []:
            ledger.rest()
        sources = self.tamper(logs, disks, usual)
        for ledger, (holds, current) in zip(self.ledgers, before, strict=True):
            if disks:
                ledger.await_rest()
                kept = [held for blade, held in holds.items() if blade not in disks]
                kept += [it.holds[ledger.name].get(part, NONE) for part, it in sources.items() if it]
                ledger.owed = NONE.union(*kept) - ledger.given_up
                ledger.owed_unmixed = NONE.union(*filter(ledger.is_in_every_extent, kept))
                self.score.seen["writes wiped by the audit"] += len(current - ledger.owed)
            self.load(ledger)

    def force_if_asked(self) -> None:
        """Follows one replica's advice to force a recovery. If that leaves the choice of a log open, it draws one."""
        if advice := FORCE.search(self.rack.attempt("controller", "list", seconds=10).stdout):
            self.count("forced recoveries")
            for ledger in self.ledgers:
                ledger.is_exact &= not self.has_replaced_disks
            self.rack.attempt(*advice[1].replace("NAME", self.draw.choice(LOGS)).split(), seconds=20)

    def go_on(self, gives_up_parts: bool = False) -> None:
        self.score.seen["seals and roll calls ended"] += self.rack.go_on(gives_up_parts)

    def come_back(self) -> None:
        draw = self.draw
        late = self.some(DISKS, 0.3) + self.some(LOGS, 0.1)
        self.parts.start(*(it for it in PARTS if it not in late))
        if not wait_for(self.volumes, 5):
            self.force_if_asked()
            wait_for(self.volumes, 5)
        self.go_on(gives_up_parts=draw.random() < 0.7)
        time.sleep(draw.uniform(0, 4))
        for _ in range(draw.randint(0, 4)):
            step = draw.choice(["fault", "fault", "fault", "choose", "logs", "restart"])
            if step == "fault":
                self.fault()
                continue
            if step == "choose":
                self.choose(draw.choice(self.ledgers), draw.choice(DISKS))
            elif step == "restart":
                self.rack.attempt("restart", draw.choice(DISKS), seconds=5)
            else:
                self.tamper(LOGS, [], self.some_backup())
                self.parts.start(*(it for it in PARTS if it not in late))
            time.sleep(draw.uniform(1, 3))
            self.go_on(gives_up_parts=draw.random() < 0.7)

    def choose(self, ledger: Ledger, blade: str, may_mix: bool = False) -> bool:
        ledger.is_exact = False
        done = self.rack.attempt("volume", "choose", ledger.name, blade, *["--mix"] * may_mix, seconds=10)
        if "cannot show that" in done.stderr:  # That refusal comes last, so the option accepts nothing else.
            return self.choose(ledger, blade, may_mix=True)
        self.score.seen["choices"] += not done.returncode
        return not done.returncode

    def is_whole(self) -> bool:
        status = self.rack.current_status()
        return bool(status and len(status["parts"]) == len(PARTS) and all(it["state"] == "live" for it in status["parts"]))

    def recover(self) -> None:
        """Does what an operator would, until every part is live."""
        for ledger in [*self.ledgers, self.region]:
            ledger.rest()
        self.parts.mend()
        for attempt in range(6):
            self.parts.start(*PARTS)
            wait_for(lambda: self.is_whole() or self.volumes() == {}, 8)
            if (rows := self.volumes()) and self.is_whole():
                self.go_on()
                return
            if rows is None and attempt < 3:
                self.force_if_asked()
                continue
            # Parts that joined a new, empty log stay with it until they stop. Only an earlier log has the volumes.
            self.count("racks restarted" if rows else "racks restarted with earlier logs")
            self.rack.log(status := self.rack.attempt("status").stdout)
            self.score.check("10", self.has_wiped_logs, f"the rack needed a restart: {status[:200]}")
            self.rack.attempt("down", seconds=60)
            self.parts.kill(*PARTS)
            if not rows:
                self.replace(dict.fromkeys(LOGS, self.backups[-1]))
        raise RuntimeError(f"the rack is not whole:\n{self.rack.attempt('status').stdout}")

    def row(self, ledger: Ledger) -> Json:
        rows: dict[str, Json] = {}
        if not wait_for(lambda: rows.update(self.volumes() or {}) or rows, 20):
            raise RuntimeError(f"the rack has stopped serving:\n{self.rack.attempt('status').stdout}")
        return rows[ledger.name]

    def visit(self, ledger: Ledger) -> tuple[Json, Writes] | None:
        """Reads the volume, if it serves. Returns its row, and the owed writes that are served or set aside."""
        if self.row(ledger)["state"] not in SERVING or (writes := ledger.read()) is None:
            return None
        if (row := self.row(ledger))["state"] not in SERVING:
            return None
        ledger.current = writes & ledger.owed
        ledger.observe(row, ledger.current, set())
        return row, NONE.union(*ledger.holds.values())

    def search(self, ledger: Ledger, may_mix: bool) -> tuple[Json, Writes] | None:
        """Chooses one copy after another until every owed write has been read. Returns the last visit's result."""
        found = None
        for blade in self.draw.sample(DISKS, len(DISKS)) * 4:
            if (found := self.visit(ledger)) and ledger.owed <= found[1]:
                break
            ledger.owed_unmixed -= found[1] if found else NONE
            row = self.row(ledger)
            if row["state"] not in SERVING or blade in row.get("set_aside", []):
                self.choose(ledger, blade, may_mix)
            else:
                time.sleep(0.3)  # A later copy may yet stop the volume.
        return found

    def survey(self, ledger: Ledger) -> bool:
        """Requires that every owed write can be read. Returns whether that is so."""
        ledger.await_rest()
        ledger.holds = {}
        wait_for(lambda: self.row(ledger)["state"] in SERVING or "choose" in (self.row(ledger)["cause"] or ""), 5)
        found = self.search(ledger, may_mix=False)
        # A restore can leave a side without some of its extents. Only such a side's writes may need a mixture.
        if len(ledger.ends) > 1 and not (found and ledger.owed <= found[1]):
            self.count("searches with --mix")
            unfound = ledger.owed & ledger.owed_unmixed
            self.score.check("2", not unfound, f"only a mixture could give {ledger.name} {span(unfound)}")
            found = self.search(ledger, may_mix=True)
        ledger.owed_unmixed = NONE
        missing = ledger.owed - (found[1] if found else NONE)
        self.score.seen["flushed writes found again"] += len(ledger.owed - missing)
        row = self.row(ledger)
        state = f"{ledger.name} is {row['state']} on {row['blades']}, with {row.get('set_aside', [])} set aside"
        if found or ledger.owed:
            self.score.check("2" if found else "10", not missing, f"{state}, and lacks {span(missing)}: {row['cause']}")
        return bool(found) and not missing

    def change_sides(self, ledger: Ledger) -> None:
        """Goes to a side that is set aside and back, twice. Each must be as it was left, although the other was written."""
        if not (aside := self.row(ledger).get("set_aside")):
            return
        blade, expected = self.draw.choice(aside), None
        for _ in range(4):
            if (left := ledger.mark()) is None or not (found := self.visit(ledger)):
                return
            served = ledger.read() if self.choose(ledger, blade) else None
            if expected is not None:
                self.count("sides found again")
                wrong = span(expected ^ (served or NONE))
                self.score.check("2", served == expected, f"{ledger.name}'s side on {blade} differs in {wrong}")
            if served is None or not self.visit(ledger):
                self.survey(ledger)
                return
            blade, expected = found[0]["blades"][0], left

    def delete_copies(self, chance: float) -> None:
        """Deletes some of the copies that are set aside, and gives up the writes that only they have."""
        rows = self.volumes() or {}
        for ledger in (it for it in self.ledgers if it.name in rows):
            for blade in self.some(rows[ledger.name].get("set_aside", []), chance):
                self.rack.attempt("volume", "delete-copy", ledger.name, blade)
                self.count("copies deleted")
                ledger.give_up(blade)

    def renew_region(self) -> None:
        """Requires the region to serve, after a reset if it says that it is broken."""
        self.region.await_rest()

        def serves() -> bool:
            status = self.rack.current_status()
            if status and status["regions"][0]["state"] in ("lost", "tainted"):
                self.count(f"regions {status['regions'][0]['state']}")
                self.region.current = NONE
                self.rack.attempt("region", "reset", self.region.name)
            return self.region.read() is not None

        self.score.check("10", wait_for(serves, 20), f"the region does not serve: {self.rack.current_status()}"[-600:])

    def judge_answers(self) -> None:
        for ledger in [*self.ledgers, self.region]:
            while ledger.readings:
                _, garbage, lacking = ledger.readings.pop()
                self.score.check("3", not garbage, f"{ledger.name} has garbage in place of {span(garbage)}")
                if lacking is not None:
                    self.score.check("9", not lacking, f"{ledger.name} answered without {span(lacking)}")

    def play_round(self) -> bool:
        """Returns whether any volume is left. One that has failed a check is left alone, as evidence."""
        self.live()
        self.restore()
        self.come_back()
        self.recover()
        whole = [ledger for ledger in self.ledgers if self.survey(ledger)]
        for ledger in whole:
            self.change_sides(ledger)
        self.renew_region()
        self.judge_answers()
        self.count("rounds")
        self.ledgers = whole
        for ledger in self.ledgers:
            if self.has_replaced_disks or not ledger.is_exact:
                ledger.is_exact, ledger.doubted_backups = True, len(self.backups)
        self.has_replaced_disks = self.has_wiped_logs = False
        self.delete_copies(0.3)
        for disk in self.some(DISKS, 0.8):
            self.rack.attempt("undrain", disk)
        return bool(whole)


def play(rack: AuditRack, score: Scorecard, draw: random.Random, seconds: float) -> None:
    deadline = time.monotonic() + seconds
    rack.must("up", "--detach", *OPTIONS)
    (rack.folder / "fate.toml").write_text(SPECIFICATION)
    rack.must("fate", "apply", rack.folder / "fate.toml")
    restorer = Restorer(rack, score, draw)
    ledgers = [*restorer.ledgers, restorer.region]
    try:
        while time.monotonic() < deadline and restorer.play_round():
            rack.log("a new round")
    finally:
        restorer.parts.mend()
        for ledger in ledgers:
            ledger.await_rest()
            score.seen["flushed writes"] += ledger.flushed
