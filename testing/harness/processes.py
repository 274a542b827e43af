"""Running, finding and disturbing this machine's processes."""

import contextlib
import ctypes
import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

from harness.held import Held
from harness.verdicts import SetUpFailed, need
from harness.waiting import until

Done = subprocess.CompletedProcess[str]
Process = subprocess.Popen[Any]

# The options of a process that reads nothing, and all of whose output the script reads as text.
PIPED: dict[str, Any] = {
    "stdin": subprocess.DEVNULL,
    "stdout": subprocess.PIPE,
    "stderr": subprocess.STDOUT,
    "text": True,
}


def sh(*words: object, check: bool = True, timeout: float | None = 60, **options: Any) -> Done:
    """Runs a command to its end, and keeps its output. The options are those of `subprocess.run`."""
    if options.get("input") is None:
        options.setdefault("stdin", subprocess.DEVNULL)
    argv = list(map(str, words))
    done: Done = subprocess.run(
        argv, capture_output=True, text=True, errors="replace", timeout=timeout, check=False, **options
    )
    return succeeded(done) if check else done


def succeeded(done: Done) -> Done:
    if done.returncode:
        said = f"{done.stdout.strip()} {done.stderr.strip()}".strip()
        raise SetUpFailed(f"`{' '.join(done.args)}` gave {done.returncode}: {said}")
    return done


def finish(process: Process, timeout: float) -> tuple[int | None, str]:
    """The status and the output of a process. The status is None if it hung."""
    try:
        output, _ = process.communicate(timeout=timeout)
        return process.returncode, output.strip()
    except subprocess.TimeoutExpired:
        process.kill()
        return None, process.communicate()[0].strip()


def command_lines() -> Iterator[tuple[int, list[str]]]:
    for entry in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            yield int(entry), Path(f"/proc/{entry}/cmdline").read_bytes().decode(errors="replace").split("\0")


def read_proc(pid: int | str, file: str) -> str:
    """A file of a process's in /proc, which is empty if the process has gone."""
    try:
        return Path(f"/proc/{pid}/{file}").read_text(errors="replace")
    except OSError:
        return ""


def children(pid: int, name: str | None = None) -> list[int]:
    threads = os.listdir(f"/proc/{pid}/task")
    found = [int(child) for thread in threads for child in read_proc(pid, f"task/{thread}/children").split()]
    return [child for child in found if name in (None, read_proc(child, "comm").strip())]


def tracer_of(pid: int) -> int:
    return int(read_proc(pid, "status").split("TracerPid:")[1].split()[0])


def pause(pids: Sequence[int], seconds: float, meanwhile: Callable[[], object] = lambda: None) -> None:
    """Stops processes until `seconds` after `meanwhile` has returned."""
    processes = [Held(pid) for pid in pids]
    for process in processes:
        need(process.pidfd is not None, f"process {process.pid} has ended")
        process.send(signal.SIGSTOP)
    try:
        meanwhile()
        time.sleep(seconds)
    finally:
        for process in processes:
            process.send(signal.SIGCONT)


def hold(pid: int) -> Callable[[], object]:
    """Stops a process as a debugger would, so that no SIGCONT wakes it. Returns the function that lets it go."""
    seize, interrupt, detach, any_child = 0x4206, 0x4207, 17, 0x40000000
    ptrace = ctypes.CDLL(None).ptrace
    if ptrace(seize, pid, 0, 0) or ptrace(interrupt, pid, 0, 0):
        raise SetUpFailed(f"cannot hold {pid}")
    os.waitpid(pid, any_child)
    return lambda: ptrace(detach, pid, 0, 0)


def slow_disk(pid: int, seconds: float) -> Process:
    """Makes each fdatasync of a process take this long, until the returned process is terminated."""
    delay = "-e", "trace=fdatasync", "-e", f"inject=fdatasync:delay_enter={int(seconds * 1e6)}"
    tracer = subprocess.Popen(["strace", "-f", "-p", str(pid), "-o", "/dev/null", *delay], stderr=subprocess.DEVNULL)

    def is_attached() -> bool:
        return all("TracerPid:\t0\n" not in (it / "status").read_text() for it in Path(f"/proc/{pid}/task").iterdir())

    until("strace to attach", is_attached, 5, 0.01)
    return tracer
