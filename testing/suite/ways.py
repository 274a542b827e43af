"""Has the pager's tests run in both ways in which `fatewire run` follows a program: through the gate, and traced."""

import os
import re
from collections.abc import Iterator
from dataclasses import replace
from functools import cache

from cases import Case
from sandbox import Sandbox

VARIABLE = "FATEWIRE_GATE"
OF_THE_GATE = re.compile(r"gate/|fatewire/cluster::run_untraced::")
OF_THE_PAGER = re.compile(r"(pager|shmem|tracer)/(?!lib::)|fatewire/cluster::run")

PROBE = """
export FATEWIRE_DIR=$TMPDIR/rack
"$0" up --detach --processors 1 --memory 2 --storage 0 > /dev/null &&
    "$0" run --local 8MiB -- grep TracerPid /proc/self/status
"""


@cache
def gate_obstacle(binary: str) -> str | None:
    """Why programs cannot run untraced on this machine. If the caller has asked for the gate, nothing excuses it."""
    if os.environ.get(VARIABLE) == "on":
        return None
    if os.environ.get(VARIABLE) == "off":
        return f"{VARIABLE} is off"
    probe = Case("probe", "script", ["sh", "-c", PROBE, binary], env={VARIABLE: "on"})
    sandbox = Sandbox(probe, sorted(os.sched_getaffinity(0)))
    outcome = sandbox.finish()
    sandbox.remove()
    return None if "TracerPid:\t0\n" in outcome.output else outcome.output.strip() or f"status {outcome.status}"


def each_way(case: Case, obstacle: str | None) -> Iterator[Case]:
    """The runs of one test. Any but the pager's and the gate's runs once, in the way that `run` chooses."""
    is_gates = OF_THE_GATE.match(case.name) or "untraced only" in case.marks
    is_pagers = OF_THE_PAGER.match(case.name) and "one way" not in case.marks
    if not (is_gates or is_pagers or case.marks.keys() & {"both ways", "traced only"}):
        yield expecting(case, "traced" if obstacle else "untraced")
        return
    if "traced only" not in case.marks:
        skipped = {"ignored": obstacle} if obstacle else {}
        yield expecting(replace(case, env=case.env | {VARIABLE: "on"}, marks=case.marks | skipped), "untraced")
    if not is_gates:
        yield expecting(replace(case, name=f"{case.name}+traced", env=case.env | {VARIABLE: "off"}), "traced")


def expecting(case: Case, way: str) -> Case:
    """Marks a test as expected to fail if its bug is open in this way."""
    reason = case.marks.get(f"expected to fail when {way}")
    return replace(case, marks=case.marks | {"expected to fail": reason}) if reason else case
