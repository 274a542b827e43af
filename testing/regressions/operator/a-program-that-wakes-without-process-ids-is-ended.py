#!/usr/bin/python3
"""A paged program sleeps, and wakes while its cgroup has no process id left, as under systemd's `TasksMax`. That lasts for 3 s.
The program starts nothing itself, so it must go on.

CONTROL=1 sets no limit."""

import subprocess
import sys
from pathlib import Path

from harness import CONTROL, need, on_exit, verdict
from regressions.operator.area import ROOT, Cluster, wait

PROGRAM = """
import os, zlib
data = os.urandom(24 << 20)
whole = zlib.crc32(data)
print(flush=True)
os.read(0, 1)
print(zlib.crc32(data) == whole)
"""

own = next(line for line in Path("/proc/self/cgroup").read_text().split() if ":pids:" in line).split(":")[2]
(group := Path(f"/sys/fs/cgroup/pids/{own}/{ROOT.name}")).mkdir()
on_exit(lambda: wait(lambda: not (group / "cgroup.procs").read_text(), 10) and group.rmdir())
rack = Cluster()
rack.up()
enter = "sh", "-c", f'echo $$ > {group}/cgroup.procs; exec "$@"', "sh"
command = [*enter, *rack.argv("run", "--local", "12MiB", "--", sys.executable, "-c", PROGRAM)]
run = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
on_exit(run.kill)
need(run.stdout.readline(), "the program's start")


def rests():
    try:
        return all(it.read_text() != "server\n" for it in Path(f"/proc/{run.pid}").glob("task/*/comm"))
    except OSError:
        return False


wait(rests, 30)
if not CONTROL:
    (group / "pids.max").write_text("1")
print(file=run.stdin, flush=True)
wait(lambda: run.poll() is not None or (group / "pids.events").read_text() != "max 0\n", 30)
wait(lambda: run.poll() is not None, 3)
(group / "pids.max").write_text("max")
output, errors = run.communicate(timeout=200)
verdict((run.returncode, output) != (0, "True\n"), f"it ended with {run.returncode}: {output}{errors}")
