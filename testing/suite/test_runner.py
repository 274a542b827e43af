"""Tests of the runner itself, so that it cannot lose a test or a failure."""

import os
from pathlib import Path

import cases
import pytest
import test_all
import ways
from cases import Case
from lanes import Cost, Queue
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
        (["expected to fail"], 0, "", "Failed"),
        (["expected to fail", "race"], 0, "", "passed"),
        (["expected to fail", "race"], 1, "Traceback", "Failed"),
        (["expected to fail", "race"], 124, "BUG", "Failed"),
    ],
)
def test_verdicts(marks: list[str], status: int, output: str, verdict: str) -> None:
    try:
        test_all.test(Case("it", "script", [], marks=dict.fromkeys(marks, "why")), Outcome(status, output, 1, 1))
        found = "passed"
    except pytest.fail.Exception as error:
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


def test_the_longest_starts_first_and_only_tests_that_wait_share_cores() -> None:
    costs = {"alone": Cost(9, 0), "busy": Cost(1, 4), "a": Cost(2, 0), "b": Cost(3, 0), "timing": Cost(4, 0)}
    queue = Queue([Case(name, "script", [], marks={name: "why"}) for name in costs], costs, list(range(8)))
    low, high = [0, 1, 2, 3], [4, 5, 6, 7]
    for expected in [[("timing", low), ("b", high), ("a", high)], [("busy", low)], [("alone", low + high)]]:
        started = list(iter(queue.take, None))
        assert [(case.name, cores) for case, cores in started] == expected
        for case, _ in started:
            queue.release(case)


def test_a_test_leaves_no_mount_and_no_process_behind(tmp_path: Path) -> None:
    script = f"mount -t tmpfs none {tmp_path} && setsid sh -c 'env -i sleep 1000 & echo $!'; exit 3"
    outcome = Sandbox(Case("it", "script", ["sh", "-c", script]), sorted(os.sched_getaffinity(0))).finish()
    assert outcome.status == 3 and not tmp_path.is_mount()
    assert not Path(f"/proc/{int(outcome.output)}/exe").exists()
