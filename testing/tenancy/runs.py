"""Running one job: natively, or behind a prefix that confines it."""

import argparse
import contextlib
import itertools
import json
import re
import signal
import socket
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from auditor.rack import AuditRack
from harness.driver import send

from . import stuck
from .jobs import Failed, Job
from .usage import anonymous_mib, family, read

SERVER = ': > began; exec "$@" < /dev/null > out'
BATCH = ': > began; "$@" < /dev/null > out; status=$?; echo; read -r _; exit $status'
"""Says when the command has ended, and then waits for the end of its input."""
interrupted: list[int] = []
"""The signals that have come. Any ends every job as unfinished. A second handler could deadlock on an event's lock."""


@dataclass
class Result:
    seconds: float = 0
    start_seconds: float = 0
    """Until the job's own first command began."""
    end_seconds: float = 0
    """From the end of its work until its last process had gone. Only a batch job's `seconds` include it."""
    program: str = ""
    answer: str = ""
    peak_mib: float = 0
    """The most resident anonymous memory in the first process and its descendants, plus what the job shares."""
    first_mib: float = 0
    """The most in the first process alone, which under `run` is the pager."""
    processor_seconds: float = 0
    faults: int = 0
    remote_faults: int = 0
    stall_seconds: float = 0
    figures: dict[str, float] = field(default_factory=dict)
    """What the job or its client left in the file `figures`."""
    summary: dict[str, float] = field(default_factory=dict)
    """What `run --json --summary` printed."""


def common_options(scale: float = 1) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(add_help=False)
    parser.add_argument("--fatewire", default="target/release/fatewire", type=Path, help="the binary")
    parser.add_argument("--scale", type=float, default=scale, help="multiplies the size of each job")
    return parser


def is_listening(path: Path) -> bool:
    with socket.socket(socket.AF_UNIX) as probe:
        return probe.connect_ex(str(path)) == 0


def measure(
    job: Job,
    prefix: Sequence[str] = (),
    limit: float = 900,
    period: float = 0.02,
    at_end: Callable[[Result], None] = lambda _: None,
    weigh: Callable[[], float] | None = None,
    explain: Callable[[], str] = str,
) -> Result:
    """Runs a job behind a prefix for at most `limit` seconds, and samples its memory every `period`.

    `at_end` is called, untimed, when the work is done and its task still exists. `weigh` replaces the usual sample.
    The error for an unfinished job says what its threads were doing, and what `explain` said at that time.
    """
    result, ended = Result(program=Path(job.command[0]).name), threading.Event()
    reports: list[str] = []

    def watch() -> None:
        while not ended.wait(period):
            sizes = list(map(anonymous_mib, family(child.pid)))
            result.peak_mib = max(result.peak_mib, weigh() if weigh else sum(sizes) + job.shared_mib)
            result.first_mib = max(result.first_mib, sizes[0])
            if time.monotonic() - began > limit or interrupted:
                if not reports:
                    what = f"{result.program} unfinished after {time.monotonic() - began:.0f} s"
                    reports.append(f"{what}, {'as it ended' if result.seconds else 'in its work'}")
                    reports.extend([stuck.describe(family(child.pid)), read(folder / "err")[-1500:].strip(), explain()])
                kill()

    def kill() -> None:
        for pid in family(child.pid) if child.returncode is None else []:
            send(pid, signal.SIGKILL)

    with tempfile.TemporaryDirectory(dir=job.home) as name:
        folder, began, said, complaint = Path(name), time.monotonic(), "", ""
        command = [*prefix, "sh", "-c", SERVER if job.client else BATCH, "sh", *job.command]
        (folder / "asked").touch()
        with (folder / "err").open("w") as err:
            child = subprocess.Popen(command, cwd=folder, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=err)
        threading.Thread(target=watch, daemon=True).start()
        try:
            assert child.stdout
            while job.client and child.poll() is None and not is_listening(folder / "socket"):
                time.sleep(0.005)
            said = job.client(folder) if job.client else child.stdout.readline().decode()
            result.seconds = time.monotonic() - began
            at_end(result)
            if job.client:
                child.terminate()
            leaving = time.monotonic()
            child.communicate()
            result.end_seconds = time.monotonic() - leaving
            result.seconds += 0 if job.client else result.end_seconds
        except Failed as failure:
            complaint = str(failure)
        except KeyboardInterrupt as interrupt:
            interrupt.add_note(f"{stuck.describe(family(child.pid))}\n{explain()}")
            raise
        finally:
            ended.set()
            kill()
        # A client names a line of its source if a call has failed, as it does once its server has been killed.
        if child.wait() and reports and not re.search("WRONG(?!: line)", complaint):
            raise TimeoutError("\n".join(filter(None, reports)))
        if child.returncode or complaint:
            context = "\n".join(["after it was killed:", *reports]) if reports else read(folder / "err")[-1500:]
            raise Failed(f"status {child.returncode}. {complaint} {context}".strip())
        result.answer = (folder / "out").read_text() + said + job.afterwards(folder)
        result.start_seconds = (folder / "began").stat().st_mtime - (folder / "asked").stat().st_mtime
        summaries = [line for line in read(folder / "err").splitlines() if '"stall_share":' in line]
        result.summary = json.loads(summaries[-1]) if summaries else {}
        result.figures = json.loads(read(folder / "figures") or "{}")
    return result


def check_answer(native: Result, result: Result) -> None:
    """The error shows the first three lines that differ, since a warning on stdout also changes an answer."""
    pairs = itertools.zip_longest(native.answer.splitlines(True), result.answer.splitlines(True), fillvalue="")
    if lines := [f"line {n}: {got!r:.300}, not {due!r:.300}" for n, (due, got) in enumerate(pairs, 1) if got != due]:
        raise Failed("\n".join([f"WRONG: its answer is not the native one ({result.program})", *lines[:3]]))


def measure_against(native: Result, job: Job, prefix: Sequence[str], limit: float, period: float = 0.02) -> Result:
    result = measure(job, prefix, limit, period)
    check_answer(native, result)
    return result


@contextlib.contextmanager
def scratch_rack(binary: Path, *options: str) -> Iterator[AuditRack]:
    """A rack on the calling thread's cores."""
    with tempfile.TemporaryDirectory(prefix="fatewire-tenants-") as folder:
        rack = AuditRack(str(binary.resolve()), Path(folder))
        try:
            rack.must("up", "--detach", "--storage", "0", *options)
            rack.heal()
            yield rack
        finally:
            rack.call("down")


def paged(rack: AuditRack, local_mib: float, *options: str) -> list[str]:
    return [*rack.command, "run", "--local", f"{max(1, int(local_mib))}MiB", *options, "--"]
