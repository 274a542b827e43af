"""Shows that each check can fail, by giving it a correct record and some incorrect ones."""

import math
import socket
import subprocess
import tempfile
import time
from pathlib import Path

from harness.driver import Json, wait_for

from . import canaries, gaps, harms, minorities, pools, tickers
from .dependencies import Copies, Dependencies, Task
from .floods import differences
from .history import GARBAGE, Op, late_acks, stamp, unfenced, unlinearizable, value_of
from .moments import Reading, place
from .racer import halves, image
from .rack import PROGRAM
from .resets import misplaced
from .scorecard import Scorecard
from .surface import REGION, misfits
from .tenants import build
from .upgrade import keeps
from .watcher import watching


def write(value: int, start: float, end: float, task: str = "a") -> Op:
    return Op(task, "r", 0, True, value, start, end)


def read(value: int, start: float, end: float) -> Op:
    return Op("b", "r", 0, False, value, start, end)


def notice_ms(delay: float | None) -> float:
    """Returns the delay that the watcher measures for a connection that closes after `delay` seconds, or never.

    The connection first gets a stray byte, which the watcher must not take for the end.
    """
    near, far = socket.socketpair()
    with near, far, watching({"task": near}) as ended:
        declared = time.time_ns()
        far.send(b"x")
        time.sleep(delay or 0.01)
        if delay:
            far.close()
            wait_for(lambda: ended)
    return (ended.get("task", math.inf) - declared) / 1e6


def complains(command: list[str]) -> bool:
    return b"WRONG" in subprocess.run([*command, "--spoil"], input=b"", capture_output=True, check=False).stdout


def answer(kind: str, host: str, began: float, **fields: object) -> Json:
    usual = {"name": "r", "ended": began + 3, "status": 0, "said": ""}
    return usual | {"kind": kind, "host": host, "began": began} | fields


def look(host: str, began: float, version: int, stale: bool, *regions: str) -> Json:
    return answer("status", host, began, version=version, stale=stale, regions=regions)


def breaks(*answers: Json, ops: tuple[Op, ...] = ()) -> set[str]:
    """Returns the promises that `answers` break, if host a is cut off from 10 s to 60 s, and b loses its disk at 40 s.
    """
    cuts = [({"a", other}, 10.0, 60.0) for other in "bc"]
    account = minorities.Account(set("abc"), list("abc"), set("ab"), cuts, [("b", 40)], list(answers))
    minorities.judge(account, score := Scorecard("self-test"), list(ops), {"b": "c"})
    return set(score.failures)


def misjudges(lost: int, *failed: str) -> bool:
    """Whether the check objects to the tasks in `failed` dying, when `lost` pages of their volume lost a write."""
    intervals, events = [canaries.Interval(["a", "b"], [], lost)], [{"part": None, "tasks": failed}]
    canaries.judge(intervals, events, score := Scorecard("self-test"))
    return bool(score.failures)


def gap(ops: list[Op], final: int, flushed: float = 0, unheard: str = "", **declared: int) -> set[str]:
    """Returns the promises broken by an outage under tasks `a` and `b`, after which a new task reads the value `final`.
    """
    after = [read(final, 20, 21)._replace(task="new")]
    record = gaps.Record(ops + after, {"new"}, {"a": ["r"], "b": ["r"]}, {"r": flushed}, set(unheard))
    gaps.judge(record, declared, score := Scorecard("self-test"), "")
    return set(score.failures)


def ticks(*rounds: tuple[int, int, int], died: int = 0) -> set[str]:
    """Returns the promises broken by a service's rounds, each of which is a time, a life and a count."""
    record = [tickers.Tick(at, "a", life, number, "") for at, life, number in rounds]
    tickers.judge(record, [{"unix_ns": died, "tasks": ["a"]}], score := Scorecard("self-test"))
    return set(score.failures)


def shares(*sizes: tuple[int, int]) -> set[str]:
    """Returns the promises broken by what two tasks had of a pool of 100, if the first has a floor of 30."""
    looks = [pools.Look(at, "p", {"a#1": a, "b#1": b}) for at, (a, b) in enumerate(sizes)]
    pools.judge(looks, 100, {"a": 30}, score := Scorecard("self-test"), "granted")
    return set(score.failures)


def costs(part: str | None, tasks: tuple[str, ...] = (), regions: tuple[str, ...] = ()) -> set[str]:
    """Returns the promises broken by this death during a fault of `c-r0-mem0`."""
    event = {"seq": 1, "unix_ns": 2, "part": part, "cause": "", "tasks": tasks, "regions": regions}
    harms.judge([harms.Harm("", 1, doomed={"c-r0-mem0"})], [event], score := Scorecard("self-test"))
    return set(score.failures)


COPIES: Copies = {"r": [{"m0", "m1"}], "out": [{"m2", "m3"}], "log": [{"m2", "m3"}]}


def graph(*steps: str) -> Dependencies:
    """Four tasks around the taintable region `r`, followed by `steps`.

    A step such as `r > out log` runs a job that reads `r`, writes `out` and `log`, and exits cleanly. Any other step
    names a task that exits cleanly.
    """
    history = Dependencies(COPIES, set(COPIES))
    history.start("writer", Task("process", "p", None, {"r"}, wrote={"r"}))
    history.start("reader", Task("mirrored", "p", "g", {"r"}, read={"r"}))
    history.start("mate", Task("independent", "p", "g", set()))
    history.start("idle", Task("process", "p", None, {"r"}))
    for step in steps:
        source, _, rest = step.partition(" > ")
        if outputs := set(rest.split()):
            history.start(step, Task("mirrored", "p", None, {source} | outputs, read={source}, wrote=outputs))
        history.close(step)
    return history


def fails_by_exit(fate: str, status: int) -> bool:
    history = graph()
    history.start("job", Task(fate, "p", None, set()))
    return "job" in history.domain(COPIES, set(), exiting=("job", status))[0]


def run() -> int:
    """Returns how many wrong records were rejected, and raises if one was not."""
    page = stamp("r", 0, 1)
    first, unanswered = write(1, 1, 2), write(2, 3, math.inf, "dead")
    landed_late = [first, unanswered, read(1, 6, 7), read(2, 8, 9)]
    right = not (unlinearizable(landed_late) or unfenced(landed_late, {"dead": 10}) or value_of("r", 0, page) != 1)
    readings = [Reading(at, at + 1000, at + 2) for at in range(0, 4 * 10**9, 10**8)]
    jumped = [each._replace(theirs=each.theirs + 10**6 * (at > 20)) for at, each in enumerate(readings)]
    right &= place(2 * 10**9 + 1000, 2 * 10**9 + 9, readings) == (2 * 10**9, 2 * 10**9 + 2)
    right &= not (gap([first], 1) or gap([first], 0, a=10, b=10) or gap([first, unanswered], 1))
    made, refusal = answer("create", "c", 20), answer("create", "a", 20, status=1, said="no majority")
    fine = [made, refusal, look("a", 30, 5, True), look("b", 30, 9, False, "r"), answer("run", "c", 61)]
    right &= not breaks(*fine, ops=(read(1, 30e9, 35e9), read(1, 45e9, 61e9)))
    right &= not (misjudges(0) or misjudges(1, "a", "b"))
    right &= not misplaced([first, read(0, 7, 8), unanswered, read(2, 9, 10)], [(5, 6)])
    right &= not (ticks((1, 7, 1), (2, 7, 3), (4, 8, 1), died=3) or costs("c-r0-mem0"))
    right &= not shares((10, 90), (30, 70), (60, 70), (60, 40), (30, 70))
    if not right or graph().domain(COPIES, {"m0"}) != ({"writer", "reader", "mate"}, {"r"}):
        raise AssertionError("a checker rejects a right record")
    copy, circle = "r > out log", ["r > out", "out > log", "log > out"]
    rejected = {
        "an error that passes for a clean end": fails_by_exit("tainted", 2),
        "an error that fails a task of another class": not fails_by_exit("process", 2),
        "derived output that stays healthy": graph(copy).domain(COPIES, {"writer"})[1] == {"r", "out", "log"},
        "outputs that are derived from each other": graph(copy).links() == {("r", "out"), ("r", "log")},
        "a link to finished work": not graph("writer", copy).links(),
        "a link that outlives its source's writer": not graph(copy, "writer").links(),
        "a circle of links that keeps itself open": (
            ("log", "out") in graph(*circle).links() and not graph(*circle, "writer").links()
        ),
        "a torn page": value_of("r", 0, page[:2048] + stamp("r", 0, 2)[2048:]) == GARBAGE,
        "a foreign page": value_of("r", 1, page) == GARBAGE,
        "a read of garbage": unlinearizable([read(GARBAGE, 1, 2)]),
        "a zeroed page": unlinearizable([first, read(0, 3, 4)]),
        "a lost write": unlinearizable([first, write(2, 3, 4), read(1, 5, 6)]),
        "a read from the future": unlinearizable([read(2, 1, 2), write(2, 3, 4)]),
        "a read that goes back": unlinearizable([first, unanswered, read(2, 4, 5), read(1, 6, 7)]),
        "a write applied twice": unlinearizable([unanswered, read(2, 4, 5), write(3, 6, 7), read(2, 8, 9)]),
        "a late acknowledgement": late_acks([write(1, 6, 7, "dead")], {"dead": 5}),
        "a dead task's write that lands late": unfenced(landed_late, {"dead": 5}),
        "a dead task's new write": unfenced([unanswered, read(2, 8, 9)], {"dead": 2}),
        "a late notice": 51 <= notice_ms(0.051) < math.inf,
        "a missing notice": notice_ms(None) == math.inf,
        "a stamp from a clock that was set": not place(2 * 10**9, 2 * 10**9 + 9, jumped),
        "a minority's new region": breaks(answer("create", "a", 20)) == {"6"},
        "a minority's new task": breaks(answer("run", "a", 20)) == {"6"},
        "a refusal with no reason": breaks(refusal | {"said": "error"}) == {"6"},
        "a slow refusal": breaks(refusal | {"ended": 31}) == {"6"},
        "a minority that is not stale": breaks(look("a", 20, 5, False)) == {"6"},
        "a minority that commits": breaks(look("a", 20, 5, True), look("a", 24, 6, True)) == {"6"},
        "a forgetful replica's vote": breaks(answer("create", "c", 45)) == {"9"},
        "a forgotten region": breaks(made, look("b", 70, 9, False)) == {"9"},
        "a deleted region that is back": breaks(answer("delete", "c", 20), look("b", 70, 9, False, "r")) == {"9"},
        "a forgetful disk's answer": breaks(ops=(read(1, 41e9, 45e9),)) == {"9"},
        "a task that outlives a lost write": misjudges(1, "a"),
        "a task that ends though nothing was lost": misjudges(0, "a"),
        "a gap that one task outlives": gap([first], 0, a=10) == {"7"},
        "a gap that a task reads around": "3" in gap([first, read(0, 5, 6)], 0, a=10, b=10),
        "a gap that a newcomer sees first": gap([first], 0, a=30, b=30) == {"3"},
        "a gap before a flush": gap([first], 0, flushed=3, a=10, b=10) == {"2"},
        "a gap that a dead processor hides": gap([first], 0, unheard="r", a=10) == {"7"},
        "an end with no gap": gap([first], 1, a=10) == {"7"},
        "a write that is applied twice": "3" in gap([unanswered, read(2, 4, 5), write(3, 6, 7), read(2, 8, 9)], 2),
        "a read from before an unflushed write": not canaries.Model(2, [2]).sees(0, 1),
        "a write on both sides of a reset": misplaced([unanswered, read(2, 4, 5), read(2, 8, 9)], [(6, 7)]),
        "zeros long after a reset": misplaced([write(1, 3, 4), read(0, 5, 6)], [(1, 2)]),
        "a flood's wrong byte": differences(bytearray(b"abcd"), [(1, 3)], [b"bd"]),
        "a missing field": misfits({"name": "r", "state": "lost"}, REGION),
        "a volume that an upgrade forgot": not keeps({"ids": {}}, {"ids": {"v": [1]}}),
        "an id that an upgrade changed": not keeps({"ids": {"v": [2]}}, {"ids": {"v": [1]}}),
        "an unknown state": misfits({"name": "r", "state": "fine", "blades": []}, REGION),
        "two lives of a service at once": "once" in ticks((1, 7, 1), (2, 8, 1), (3, 7, 2)),
        "two copies of a moved service": ticks((1, 7, 1), (2, 7, 2), (3, 7, 2)) == {"forward"},
        "a moved service that goes back": ticks((1, 7, 5), (2, 7, 4)) == {"forward"},
        "a service that runs on after its death": ticks((1, 7, 1), (3, 7, 2), died=2) == {"4"},
        "a service that is empty without a death": ticks((1, 7, 1), (3, 8, 1)) == {"7"},
        "a pool that is a byte over": shares((30, 70), *[(31, 70)] * pools.LOOKS) == {"pool"},
        "a floor that is a byte short": shares((30, 70), (29, 70)) == {"floors"},
        "a bystander's death": costs("d-r0-mem0") == {"spared"},
        "a mirrored task that dies with one blade": costs("c-r0-mem0", ("a",)) == {"7"},
        "a mirrored region that breaks with one blade": costs("c-r0-mem0", (), ("dram",)) == {"1"},
        "a program's zeroed page": complains(PROGRAM),
        "halves of two whole writes": GARBAGE in halves("r", 0, image("r", 0, 2) + image("r", 1, 4)),
        "a half in the wrong place": GARBAGE in halves("r", 0, image("r", 0, 2) + image("r", 0, 3)),
    }
    with tempfile.TemporaryDirectory() as folder:
        rejected["a thread's stale page"] = complains(build(Path(folder)))
        rejected["a changed page in a tree of processes"] = complains(build(Path(folder), "forks"))
        rejected["a stale shared page"] = complains(build(Path(folder), "sharers"))
    if passed := [name for name, complaints in rejected.items() if not complaints]:
        raise AssertionError(f"the checkers accept {passed}")
    return len(rejected)
