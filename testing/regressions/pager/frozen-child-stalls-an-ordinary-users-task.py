#!/usr/bin/env python3
# expected to fail: A frozen child stalls its task if an ordinary user's `run` may not move processes out of its cgroup.
"""Root moves a job of an ordinary user's task into a cgroup, as systemd does for a container, and later freezes that. The
job's evictor is frozen too, and the rest of the task waits for it. CONTROL=1 freezes nothing."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

from harness import CONTROL, FATEWIRE, PagingRack, SetUpFailed, cgroup, main

NOBODY = 65534
JOB = "import os, time; print(os.getpid(), flush=True); input(); data = bytearray([1]) * 60_000_000; print(flush=True); time.sleep(99)"
SHELL = f"""
exec 3<&0
{sys.executable} -c "{JOB}" <&3 &
until [ -e go ]; do sleep 0.05; done
{sys.executable} -c 'sorted(range(1_000_000))'
kill -KILL $!
"""


def test():
    with PagingRack() as rack, cgroup() as group:
        os.chdir(rack.root)
        os.chmod(".", 0o755)
        rack.fw("credentials", "--tenant", "alice", "--out", "key", check=False)
        os.chown("key", NOBODY, NOBODY)
        shutil.copy(FATEWIRE, "fatewire")
        process = subprocess.Popen(
            ["./fatewire", "run", "--local", "48MiB", "--", "sh", "-c", SHELL],
            env=rack.env | {"FATEWIRE_CREDENTIALS": os.path.abspath("key")},
            user=NOBODY,
            group=NOBODY,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        rack.started.append(process)
        (group / "cgroup.procs").write_text(process.stdout.readline())
        print(file=process.stdin, flush=True)
        if process.stdout.readline() != "\n":
            raise SetUpFailed("the job did not grow")
        (group / "cgroup.freeze").write_text("0" if CONTROL else "1")
        Path("go").touch()
        try:
            status = process.wait(20)
        except subprocess.TimeoutExpired:
            process.kill()
            return True, "the sort has not ended after 20 s"
    if status != 0:
        raise SetUpFailed(f"status {status}")
    return False, "the sort ended"


main(test)
