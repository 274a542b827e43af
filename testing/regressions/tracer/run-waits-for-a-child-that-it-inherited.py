#!/usr/bin/env python3
# id: tenant-2
"""`fatewire run -- PROGRAM 2> >(tee log)` never ends. bash makes `tee` a child of the process that becomes `run`, which waits
for it as for a process of the task, and holds the pipe for whose end `tee` waits. MODE=sidecar is an entry point that
starts a helper and then calls `exec fatewire run`. CONTROL=1 starts both from a subshell, so that `run` inherits no child."""

# variants: MODE=sidecar

import contextlib
import sys

sys.dont_write_bytecode = True
import os
import signal
import subprocess
import time

from harness import CONTROL, FATEWIRE, PagingRack, SetUpFailed, main


def test():
    with PagingRack() as rack:
        run = f"{FATEWIRE} run --local 16MiB --name job -- sh -c 'echo done >&2; touch done'"
        run = f"({run}; exit)" if CONTROL else f"exec {run}"
        line = f"sleep 30 & {run}" if os.environ.get("MODE") == "sidecar" else f"exec 2> >(tee log); {run}"
        shell = subprocess.Popen(["bash", "-c", line], env=rack.env, cwd=rack.root, start_new_session=True)
        try:
            while shell.poll() is None and not os.path.exists(f"{rack.root}/done"):
                time.sleep(0.05)
            if shell.wait(10):
                raise SetUpFailed(f"status {shell.returncode}")
            return False, "`run` ended with its program"
        except subprocess.TimeoutExpired:
            stop = rack.fw("stop", "job", "--timeout", "2s", check=False)
            return True, f"`run` is still there 10 s after its program. `stop` says: {stop.stdout}{stop.stderr}".strip()
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(shell.pid, signal.SIGKILL)


main(test)
