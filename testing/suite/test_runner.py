"""Tests of the runner itself, so that it cannot lose a test or a failure."""

import os
import signal
import sys
from collections.abc import Iterator
from pathlib import Path

import cases
import pytest
import test_all
import ways
from cases import Case
from lanes import Cost, Packing, Queue, forecast, read_costs
from sandbox import Outcome, Sandbox


def test_every_script_is_found_whatever_its_name_but_helpers_are_not(tmp_path: Path) -> None:
    (tmp_path / "area/below").mkdir(parents=True)
    (tmp_path / "area/helper.py").write_text("")
    (tmp_path / "area/keeps-data.py").write_text("# variants: A=1,B=2\nfrom helper import *\n")
    (tmp_path / "area/shared.py").write_text("")
    (tmp_path / "area/below/plain.py").write_text("from regressions.area.shared import it\n")
    found = {case.name: case.env.get("B") for case in cases.scripts(tmp_path, "binary")}
    assert found == {"area/below/plain": None, "area/keeps-data": None, "area/keeps-data:A=1,B=2": "2"}
    (tmp_path / "area/other.sh").write_text("")
    with pytest.raises(ValueError, match="would never run"):
        list(cases.scripts(tmp_path, "binary"))


@pytest.mark.parametrize(
    ("marks", "status", "output", "verdict"),
    [
        ([], 0, "", "passed"),
        ([], 1, "BUG", "Failed"),
        (["race"], 1, "BUG", "Failed"),
        (["expected to fail"], 1, "BUG", "XFailed"),
        (["expected to fail"], 0, "", "Skipped"),
        (["expected to fail", "strict"], 0, "", "Failed"),
        (["expected to fail"], 2, "SET-UP FAILED", "Failed"),
        (["expected to fail", "race"], 0, "", "passed"),
        (["expected to fail", "race"], 1, "Traceback", "Failed"),
        (["expected to fail", "race"], 124, "BUG", "Failed"),
    ],
)
def test_verdicts(marks: list[str], status: int, output: str, verdict: str) -> None:
    try:
        case = Case("it", "script", [], marks=dict.fromkeys(marks, "why"))
        test_all.test(case, Outcome(status, output, 1, 1), "strict" in marks)
        found = "passed"
    except (pytest.fail.Exception, pytest.skip.Exception) as error:
        found = type(error).__name__
    assert found == verdict


@pytest.mark.parametrize(
    ("name", "mark", "with_gate", "without"),
    [
        ("tracer/it", "race", ["on", "+traced off"], ["on ignored", "+traced off"]),
        ("fatewire/cluster::run_cap::it", "traced only", ["+traced off"], ["+traced off"]),
        ("pager/it", "untraced only", ["on"], ["on ignored"]),
        ("pager/it", "expected to fail when traced", ["on", "+traced off fails"], ["on ignored", "+traced off fails"]),
        ("gate/it", "race", ["on"], ["on ignored"]),
        ("fate/it", "both ways", ["on", "+traced off"], ["on ignored", "+traced off"]),
        ("fate/it", "expected to fail when untraced", ["fails"], [""]),
        ("shmem/it", "one way", [""], [""]),
        ("pager/lib::it", "race", [""], [""]),
    ],
)
def test_the_pagers_tests_run_both_ways(name: str, mark: str, with_gate: list[str], without: list[str]) -> None:
    def described(run: Case) -> str:
        words = [run.name.removeprefix(name), run.env.get("FATEWIRE_GATE")]
        words += ["ignored" * ("ignored" in run.marks), "fails" * ("expected to fail" in run.marks)]
        return " ".join(filter(None, words))

    case = Case(name, "script", [], marks={mark: "why"})
    assert [described(run) for run in ways.each_way(case, None)] == with_gate
    assert [described(run) for run in ways.each_way(case, "no BPF")] == without


def rounds(queue: Queue) -> Iterator[list[tuple[str, int, int]]]:
    """The tests that start together, each with its first and last core, if they all then end together."""
    while started := list(iter(queue.take, None)):
        yield [(case.name, cores[0], cores[-1]) for case, cores in started]
        for case, _ in started:
            queue.release(case)


def test_the_longest_starts_first_and_only_tests_that_wait_share_cores() -> None:
    costs = {"alone": Cost(9, 0), "busy": Cost(1, 4), "a": Cost(2, 0), "b": Cost(3, 0), "timing": Cost(4, 0)}
    costs["first"] = Cost(0, 0)
    queue = Queue([Case(name, "script", [], marks={name: "why"}) for name in costs], costs, [*range(8)], Packing.DENSE)
    assert list(rounds(queue)) == [
        [("first", 0, 7)],
        [("timing", 0, 3), ("b", 4, 7), ("a", 4, 7)],
        [("busy", 0, 3)],
        [("alone", 0, 7)],
    ]


def test_by_default_a_busy_test_has_its_own_lane_and_one_lane_stays_free() -> None:
    kinds = {"a": "script", "fatewire/cluster::b": "rust", "c": "script", "d/lib::d": "rust", "e/lib::e": "rust"}
    costs = dict.fromkeys(kinds, Cost(1, 0.5))
    queue = Queue([Case(name, kind, []) for name, kind in kinds.items()], costs, [*range(12)], Packing.APART)
    assert list(rounds(queue)) == [
        [("a", 4, 7), ("fatewire/cluster::b", 8, 11)],
        [("c", 4, 7), ("d/lib::d", 8, 11), ("e/lib::e", 8, 11)],
    ]


def test_by_default_two_tests_that_only_wait_share_a_lane_unless_they_are_timed() -> None:
    waiting = [*(Case(name, "script", []) for name in "abc"), Case("d", "script", [], marks={"timing": "it is"})]
    queue = Queue(waiting, dict.fromkeys("abcd", Cost(1, 0.1)), [*range(4)], Packing.APART)
    assert [len(started) for started in rounds(queue)] == [2, 1, 1]


def test_a_busy_test_is_admitted_beside_its_own_copy() -> None:
    queue = Queue([Case("new", "script", []) for _ in range(3)], {}, [*range(4)], Packing.CROWDED)
    assert [len(started) for started in rounds(queue)] == [2, 1]


def test_by_the_records_the_suite_takes_under_an_hour_on_32_cores(every_case: list[Case]) -> None:
    """That leaves ten of CI's 70 minutes for installing, linting and building."""
    assert 600 < forecast(Queue(every_case, read_costs(), [*range(32)], Packing.APART)) < 3600


def test_the_logs_of_a_failed_script_are_kept_though_it_removes_its_folder(tmp_path: Path) -> None:
    script = """
from harness.isolation import scratch_folder
(logs := scratch_folder() / "rack/logs").mkdir(parents=True)
(logs / "part.log").write_text("the cause")
(logs.parent / "disk").write_text("large")
"""
    case = Case("it", "script", [sys.executable, "-Bc", script], env={"PYTHONPATH": str(cases.ROOT / "testing")})
    sandbox = Sandbox(case, sorted(os.sched_getaffinity(0)))
    sandbox.finish()
    sandbox.keep_logs(tmp_path)
    assert [file.read_text() for file in tmp_path.glob("*/*")] == ["the cause"]


def test_a_script_does_not_signal_another_tests_process() -> None:
    cores = sorted(os.sched_getaffinity(0))
    other = Sandbox(Case("other", "script", ["sleep", "100"]), cores)
    script = f"""
from harness.driver import has_exited, send, wait_for
wait_for(lambda: open("/proc/{other.process.pid}/comm").read() == "timeout\\n")
send({other.process.pid}, 9)
print(has_exited({other.process.pid}))
"""
    case = Case("it", "script", [sys.executable, "-Bc", script], env={"PYTHONPATH": str(cases.ROOT / "testing")})
    said = Sandbox(case, cores).finish().output
    other.interrupt()
    assert (said, other.finish().status) == ("True\n", -signal.SIGINT)


def test_a_test_leaves_no_mount_and_no_process_behind(tmp_path: Path) -> None:
    script = f"mount -t tmpfs none {tmp_path} && setsid sh -c 'env -i sleep 1000 & echo $!'; exit 3"
    outcome = Sandbox(Case("it", "script", ["sh", "-c", script]), sorted(os.sched_getaffinity(0))).finish()
    assert outcome.status == 3 and not tmp_path.is_mount()
    assert not Path(f"/proc/{int(outcome.output)}/exe").exists()
