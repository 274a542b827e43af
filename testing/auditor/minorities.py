"""Checks promises 6 and 9 across hosts: the rack's answers to a host must fit whom that host could reach at the time.

Times are in seconds on the recorder's clock. The check is not told of the faults. It relies on each host's own
observations of partitions, and of its folder having been wiped or rolled back.
"""

import math
from collections import defaultdict
from dataclasses import dataclass, field
from itertools import pairwise

from harness.driver import Json

from .history import Op
from .scorecard import Scorecard

PROMPT = 10  # The seconds within which a refusal must come.
SLACK = 0.1  # For the error in placing another host's times.
SETTLED = 2  # By then a replica that is cut off has applied all that it had, and knows that it is alone.
REFUSAL = {"create": 1, "run": 125}


@dataclass
class Account:
    """The observations of all hosts. A host is identified by its address."""

    hosts: set[str]
    replicas: list[str]
    storage: set[str]
    cuts: list[tuple[set[str], float, float]] = field(default_factory=list)
    forgot: list[tuple[str, float]] = field(default_factory=list)
    answers: list[Json] = field(default_factory=list)

    def side(self, host: str, since: float, until: float) -> set[str]:
        """Returns the hosts that `host` could have reached at some time in the span, directly or through others."""
        cut = [pair for pair, first, last in self.cuts if first + SLACK < since and until + SLACK < last]
        side = {host}
        for _ in self.hosts:
            side |= {other for other in self.hosts for one in side if {one, other} not in cut}
        return side

    def is_majority(self, hosts: set[str]) -> bool:
        return 2 * sum(host in hosts for host in self.replicas) > len(self.replicas)

    def lacks_majority(self, host: str, since: float, until: float) -> str | None:
        """Returns the promise that requires the host's commands to be refused throughout the span, if there is one."""
        side = self.side(host, since, until)
        if not self.is_majority(side):
            return "6"
        behind = {
            one
            for one, back in self.forgot
            if back < since and not self.is_majority(self.side(one, back, until) - {one})
        }
        return None if self.is_majority(side - behind) else "9"


class Incarnations:
    """Collects the reports of each host's probes. A host has a new incarnation each time that `keep` starts there."""

    def __init__(self) -> None:
        self.told: dict[str, Json] = {}
        self.answers: dict[str, list[Json]] = defaultdict(list)
        self.offsets: dict[str, tuple[float, float]] = {}
        self.latest: dict[str, str] = {}

    def known(self, host: str) -> str:
        incarnation = self.latest.get(host, "none")
        return f"{incarnation}/{len(self.answers.get(incarnation, []))}"

    def hear(self, host: str, told: Json, asked: float, answered: float) -> None:
        incarnation = self.latest[host] = told["incarnation"]
        self.answers[incarnation][told["known"] :] = told.pop("answers")
        self.told[incarnation] = told | {"host": host}
        reading = answered - asked, (asked + answered) / 2 - told["now"]
        self.offsets[incarnation] = min(self.offsets.get(incarnation, reading), reading)

    def enter(self, account: Account) -> None:
        ages: dict[str, int] = {}
        for incarnation, told in self.told.items():
            host, offset = told["host"], self.offsets[incarnation][1]
            if told["age_found"] < ages.get(host, 0):
                account.forgot.append((host, told["born"] + offset))
            ages[host] = told["age"]
            account.cuts += [({host, it["peer"]}, it["since"] + offset, it["until"] + offset) for it in told["cuts"]]
            for it in self.answers[incarnation]:
                account.answers.append(
                    it | {"host": host, "began": it["began"] + offset, "ended": it["ended"] + offset}
                )


def judge_refusals(account: Account, score: Scorecard) -> None:
    for it in account.answers:
        until = min(it["ended"], it["began"] + PROMPT)
        if it["kind"] in REFUSAL and (topic := account.lacks_majority(it["host"], it["began"], until)):
            named = it["status"] == REFUSAL[it["kind"]] and "majority" in it["said"]
            score.check(topic, named and it["ended"] == until, f"with no majority: {it}")
            score.seen[f"refusals due by promise {topic}"] += 1


def judge_standstill(account: Account, score: Scorecard) -> None:
    """Checks that a minority marks its status as stale, and that it commits nothing."""
    for host in account.hosts:
        looks = [it for it in account.answers if it["host"] == host and "version" in it]
        for it in looks:
            if topic := account.lacks_majority(host, it["began"] - SETTLED, it["ended"]):
                score.check(topic, it["stale"], f"with no majority, status was not stale: {it}")
        for one, next_one in pairwise(it for it in looks if it["version"]):
            if topic := account.lacks_majority(host, one["began"] - SETTLED, next_one["ended"]):
                score.check(topic, next_one["version"] <= one["version"], f"a minority went from {one} to {next_one}")


def judge_memory(account: Account, score: Scorecard) -> None:
    """Checks that a status that is not marked stale reflects every command acknowledged before it, on any host."""
    times: dict[str, dict[str, float]] = defaultdict(dict)
    for it in account.answers:
        if not it["status"]:
            times[it["kind"]][it["name"]] = it["ended"]
    for it in account.answers:
        if it.get("stale") is False:
            made, gone = (
                {name for name, at in times[k].items() if at + SLACK < it["began"]} for k in ("create", "delete")
            )
            due = {name for name in made if it["ended"] + SLACK < times["doom"].get(name, math.inf)}
            wrong = (due - set(it["regions"])) | (gone & set(it["regions"]))
            topic = "9" if any(back < it["ended"] for _, back in account.forgot) else "6"
            score.check(topic, not wrong, f"at {it['began']:.1f}, status on {it['host']} was wrong about {wrong}")


def judge_volume(account: Account, score: Scorecard, ops: list[Op], homes: dict[str, str]) -> None:
    """Checks that a volume answers no request while the only copy in reach is on a wiped or rolled-back disk."""
    for host, back in account.forgot:
        last = max((last for _, first, last in account.cuts if first < back < last), default=back)
        for op in ops:
            until = min(op.end / 1e9, last - 1)  # Hosts probe at different moments.
            if op.start / 1e9 < until and back < until and op.task in homes:
                side = account.side(homes[op.task], back, until)
                if side & account.storage == {host}:
                    # The answer to an earlier request may already have been on its way. The linearizability check
                    # covers its contents.
                    kept = until < op.end / 1e9 or op.start / 1e9 < back
                    score.check("9", kept, f"only {host}'s forgetful disk can have answered {op}")
                    score.seen["requests with only a forgetful disk in reach"] += 1


def judge(account: Account, score: Scorecard, volume: list[Op], homes: dict[str, str]) -> None:
    judge_refusals(account, score)
    judge_standstill(account, score)
    judge_memory(account, score)
    judge_volume(account, score, volume, homes)
    score.seen["hosts that came back forgetful"] += len(account.forgot)
