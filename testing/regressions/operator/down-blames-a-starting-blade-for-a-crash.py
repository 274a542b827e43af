#!/usr/bin/python3
# id: ops-15
# variants: MODE=restart
"""A storage blade is killed and started again, and `down` stops the new process before it has opened its disk.

`down` says that it stopped without a last sync. To hold the new process at that point, its predecessor seems slow to
exit. With MODE=restart, `restart` stops it. CONTROL=1 lets it join first.
"""

import subprocess
import sys
from pathlib import Path

from harness import CONTROL, MODE, need, on_exit, verdict
from regressions.operator.area import Cluster, wait

EXITING = """import ctypes, threading, time
threading.Thread(target=time.sleep, args=[120]).start()
ctypes.CDLL(None).pthread_exit(None)"""

rack = Cluster()
rack.up("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1)
rack.kill("r0-disk0")
if not CONTROL:
    slow = subprocess.Popen([sys.executable, "-c", EXITING])
    on_exit(slow.kill)
    need(wait(lambda: ") Z " in Path(f"/proc/{slow.pid}/stat").read_text()), "the first thread did not exit")
    (rack.dir / "locks" / "r0-disk0").write_text(str(slow.pid))
rack("start", "r0-disk0", *(["--wait", "30s"] if CONTROL else ["--no-wait"]))
need(wait(lambda: "r0-disk0" in rack.pids()), "the blade did not start")
done = rack.show(*(["restart", "--force", "r0-disk0"] if MODE == "restart" else ["down"]))
is_blamed = "without a last sync" in done.stderr
need(is_blamed or done.returncode == 0, "the command failed for another reason")
verdict(is_blamed, f"the command exited with {done.returncode} and said {done.stderr.strip()!r}")
