"""Has pytest run every test of the repository from one queue, and report the reasons for failures last."""

import os
import re
import tempfile
from collections.abc import Iterator
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from dataclasses import replace
from pathlib import Path

import cases
import lanes
import pytest
import ways
from cases import Case
from sandbox import Outcome, Sandbox

# A test of real processes is in `--quick` if it takes at most this long.
QUICK_SECONDS = 3
# `--admit` repeats a test this many times, and fewer if it is long or shows an open bug.
ADMISSION_RUNS, LONG_ADMISSION_RUNS, LONG_SECONDS = 10, 3, 30

OUTCOMES: dict[str, Outcome] = {}
REPORTS: dict[str, pytest.TestReport] = {}
FOUND: list[Case] = []
# The folder with each failed test's output and logs.
KEPT: dict[str, Path] = {}
# What went wrong outside any test.
ERRORS: list[str] = []
NOTES: set[str] = set()


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--build", type=Path, help="the JSON messages of Cargo's build")
    parser.addoption("--profile", help="the profile of that build")
    parser.addoption("--record", action="store_true", help="keep the durations of these tests in durations.tsv")
    parser.addoption("--repeat", type=int, default=1, help="run each test this many times, all of which must pass")
    parser.addoption("--dense", action="store_true", help="let tests that mostly wait share cores")
    parser.addoption("--quick", action="store_true", help="run the unit tests, the shortest others, and those of -k")
    parser.addoption("--admit", action="store_true", help="repeat new or changed tests, each beside its own copies")


def pytest_configure(config: pytest.Config) -> None:
    option = config.option
    option.packing = lanes.Packing.DENSE if option.dense or option.quick else lanes.Packing.APART
    if option.admit:
        option.packing, option.repeat = lanes.Packing.CROWDED, ADMISSION_RUNS
    if option.quick:
        option.keyword = f"in_quick or ({option.keyword})" if option.keyword else "in_quick"


def pytest_generate_tests(metafunc: pytest.Metafunc) -> None:
    if "case" not in metafunc.fixturenames:
        return
    option, costs = metafunc.config.option, lanes.read_costs()
    binary, found = cases.find(option.build, option.profile)
    if obstacle := ways.gate_obstacle(binary):
        NOTES.add(f"SKIPPED the tests that need the gate: {obstacle}")
    FOUND.extend(run for case in found for run in ways.each_way(case, obstacle))
    runs = [
        pytest.param(replace(case), id=case.name + f"#{n}" * (option.repeat > 1), marks=list(marks_of(case, costs)))
        for n in range(option.repeat)
        for case in FOUND
        if not (option.admit and "expected to fail" in case.marks and n >= LONG_ADMISSION_RUNS)
    ]
    metafunc.parametrize("case", runs)


def marks_of(case: Case, costs: dict[str, lanes.Cost]) -> Iterator[pytest.MarkDecorator]:
    yield getattr(pytest.mark, case.kind)
    if "ignored" in case.marks:
        yield pytest.mark.skip(case.marks["ignored"])
    if "expected to fail" in case.marks:
        yield pytest.mark.open
    is_short = costs.get(case.name, lanes.UNKNOWN).seconds <= QUICK_SECONDS
    if case.is_unit or (is_short and not case.marks.keys() & {"first", "alone"}):
        yield pytest.mark.in_quick


@pytest.fixture
def outcome(request: pytest.FixtureRequest) -> Outcome:
    return OUTCOMES[request.node.nodeid]


@pytest.fixture
def is_strict(request: pytest.FixtureRequest) -> bool:
    """Whether an open bug must show. That checks no promise, so only a run of the open bugs alone demands it."""
    return bool(request.config.option.markexpr == "open")


@pytest.fixture
def every_case() -> list[Case]:
    return FOUND


def pytest_runtestloop(session: pytest.Session) -> bool | None:
    """Runs the tests side by side, and gives each to pytest to judge once it has ended."""
    option = session.config.option
    if option.collectonly or session.testsfailed:
        return None
    items: dict[Case, pytest.Item] = {}
    for item in session.items:
        case = item.callspec.params.get("case") if hasattr(item, "callspec") else None
        if isinstance(case, Case) and "ignored" not in case.marks:
            items[case] = item
        else:
            item.ihook.pytest_runtest_protocol(item=item, nextitem=None)
    costs = lanes.read_costs()
    queue = lanes.Queue(list(items), costs, sorted(os.sched_getaffinity(0)), option.packing)
    running: dict[Future[Outcome], tuple[Case, Sandbox]] = {}
    with ThreadPoolExecutor(len(items) + 1) as pool:
        try:
            while (queue.waiting or running) and not session.shouldfail:
                while taken := queue.take():
                    sandbox = Sandbox(*taken)
                    running[pool.submit(sandbox.finish)] = taken[0], sandbox
                for ended in wait(running, return_when=FIRST_COMPLETED).done:
                    case, sandbox = running.pop(ended)
                    queue.release(case)
                    it = ended.result()
                    if judge(items[case], it, sandbox):
                        costs[case.name] = lanes.Cost(it.seconds, it.busy / it.seconds)
                    pool.submit(sandbox.remove)
                    if option.admit and it.seconds > LONG_SECONDS:
                        for extra in [run for run in items if run.name == case.name][LONG_ADMISSION_RUNS:]:
                            if extra in queue.waiting:
                                queue.waiting.remove(extra)
        finally:
            for _, sandbox in running.values():
                sandbox.interrupt()
    if option.record:
        lanes.write_costs({case.name: costs[case.name] for case in FOUND if case.name in costs})
    return True


def judge(item: pytest.Item, outcome: Outcome, sandbox: Sandbox) -> bool:
    """Has pytest report a test that has ended, and keeps the evidence of a failure. Returns whether there was none."""
    OUTCOMES[item.nodeid] = outcome
    item.ihook.pytest_runtest_protocol(item=item, nextitem=None)
    if not REPORTS[item.nodeid].failed:
        return True
    name = re.sub(r"\W+", "-", item.name.removeprefix("test["))[:100]
    KEPT[item.nodeid] = folder = Path(tempfile.mkdtemp(prefix=f"fatewire-failed-{name}"))
    (folder / "output").write_text(f"{outcome.output}\n{outcome.seconds:.1f} s; waits: {outcome.pressure}\n")
    sandbox.keep_logs(folder)
    return False


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_logreport(report: pytest.TestReport) -> None:
    if report.when == "call" or not report.passed:
        REPORTS[report.nodeid] = report
        if outcome := OUTCOMES.get(report.nodeid):
            report.duration = outcome.seconds


def pytest_collectreport(report: pytest.CollectReport) -> None:
    if report.failed:
        print(report.longreprtext)


def pytest_sessionfinish(exitstatus: int) -> None:
    if exitstatus not in (pytest.ExitCode.OK, pytest.ExitCode.TESTS_FAILED):
        ERRORS.append(f"the run: pytest ended with {pytest.ExitCode(exitstatus).name}")


def pytest_unconfigure(config: pytest.Config) -> None:
    """Prints what the failed tests printed, then their reasons, and then the totals. An expected failure is skipped."""
    failed = {name: report for name, report in REPORTS.items() if report.failed}
    for name, folder in KEPT.items():
        print(f"\n==== {name}\n{(folder / 'output').read_text()}Its logs are in {folder}")
    for name, report in REPORTS.items():
        if name in OUTCOMES and report.skipped and not hasattr(report, "wasxfail"):
            print(f"HIDDEN {name}: this open bug did not show")
    reasons = [f"{name}: {report.longreprtext[:1000]}" for name, report in failed.items()] + ERRORS
    for reason in reasons:
        print("FAILED", reason)
    for note in NOTES:
        print(note)
    passed = sum(report.passed for report in REPORTS.values())
    print(f"{passed} passed, {len(reasons)} failed, {len(REPORTS) - passed - len(failed)} skipped")
