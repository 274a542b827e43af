"""Runs one test apart from the others."""

import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cache
from pathlib import Path

from cases import Case

# No test sees another's mounts, ports or System V segments. The cgroup holds every process that the test starts.
# A program that may dump core would be traced, whichever way its test has asked for.
ENTER = 'echo 0 > "$0/cgroup.procs" && ip link set lo up && ulimit -S -c 0 && exec "$@"'


@dataclass
class Outcome:
    """How a test ended. `busy` is the processor time of all its processes, and `pressure` says how long they waited."""

    status: int
    output: str
    seconds: float
    busy: float
    pressure: str = ""


@cache
def own_cgroup() -> Path:
    mount = subprocess.check_output(["findmnt", "--types=cgroup2", "--first-only", "-no", "TARGET"], text=True)
    return Path(mount.strip() + Path("/proc/self/cgroup").read_text().split("0::")[1].strip())


class Sandbox:
    """A test that has been started on `cores`."""

    def __init__(self, case: Case, cores: list[int]) -> None:
        self.folder = tempfile.TemporaryDirectory(prefix="fr", ignore_cleanup_errors=True)
        os.chmod(self.folder.name, 0o1777)
        self.cgroup = Path(tempfile.mkdtemp(prefix="fatewire-test-", dir=own_cgroup()))
        self.cgroup.chmod(0o755)
        self.log = tempfile.TemporaryFile()  # noqa: SIM115
        self.began = time.monotonic()
        command = ["taskset", "-c", ",".join(map(str, cores)), "unshare", "--mount", "--net", "--ipc"]
        command += ["sh", "-c", ENTER, str(self.cgroup), "timeout", "-k", "30", str(case.seconds_max), *case.command]
        self.process = subprocess.Popen(
            command,
            cwd=case.folder,
            env={**os.environ, **case.env, "TMPDIR": self.folder.name, "KEEP_LOGS": "1"},
            stdin=subprocess.DEVNULL,
            stdout=self.log,
            stderr=self.log,
        )

    def interrupt(self) -> None:
        self.process.send_signal(signal.SIGINT)

    def finish(self) -> Outcome:
        """Waits for the test, and then ends all that it has left running."""
        status = self.process.wait()
        seconds = time.monotonic() - self.began
        (self.cgroup / "cgroup.kill").write_text("1")
        deadline = time.monotonic() + 30
        while (stuck := "populated 1" in (self.cgroup / "cgroup.events").read_text()) and time.monotonic() < deadline:
            time.sleep(0.01)
        busy = int((self.cgroup / "cpu.stat").read_text().split()[1]) / 1e6
        pressure = ", ".join(self.waits())
        with self.log:
            self.log.seek(0)
            output = self.log.read().decode(errors="replace")
        if stuck:
            return Outcome(-1, f"{output}\nprocesses in {self.cgroup} outlive SIGKILL", seconds, busy, pressure)
        for cgroup, _, _ in os.walk(self.cgroup, topdown=False):
            os.rmdir(cgroup)
        return Outcome(status, output, seconds, busy, pressure)

    def waits(self) -> Iterator[str]:
        """For each resource, the time in which some of the test's threads waited for it, and in which all did."""
        for file in sorted(set(self.cgroup.glob("*.pressure")) - {self.cgroup / "cgroup.pressure"}):
            totals = re.findall(r"(some|full) .* total=(\d+)", file.read_text())
            yield file.stem + "".join(f" {who} {int(total) / 1e6:.1f} s" for who, total in totals)

    def keep_logs(self, folder: Path) -> None:
        """Moves the logs of the test's racks there."""
        for logs in [it for it in Path(self.folder.name).glob("**/logs") if it.is_dir() and not it.is_symlink()]:
            if logs.exists():
                shutil.move(logs, folder / "-".join(logs.relative_to(self.folder.name).parts))

    def remove(self) -> None:
        self.folder.cleanup()
