#!/usr/bin/python3
# timing: the program must free its memory before it next needs a new slot, and a slow start lets its pages' copies lapse
# variants: MODE=late
"""A paged program frees most of its memory, so its pager would move the rest down and shrink the private region. A small
cgroup around one blade stands for a host that has no room.

Some moves fill holes, are refused, and end the program. CONTROL=1 sets no limit.
With MODE=late the program first outwaits two of its pager's sweeps, which must not give up the slots that it has freed.
"""

import subprocess
import sys

from harness import CONTROL, MODE, need, on_exit, verdict
from regressions.operator.area import Cluster, memory_cgroup, wait

PROGRAM = """import os, zlib
kept = [os.urandom(1 << 20) for _ in range(80)]
sums = [zlib.crc32(it) for it in kept + kept][-20:]
input("full\\n")
del kept[:60]
assert [zlib.crc32(it) for it in kept] == sums
input("freed\\n")
if os.environ.get("MODE") == "late":
    kept = [bytes(bytearray(kept.pop(0))) for _ in range(20)]
print([zlib.crc32(it) for it in kept] == sums)
"""

host = memory_cgroup(32)
c = Cluster()
c.up("--processors", 1, "--memory", 2, "--storage", 0)
argv = c.argv("run", "--local", "8MiB", "--", sys.executable, "-c", PROGRAM)
run = subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
on_exit(run.kill)
need(run.stdout.readline() == "full\n", "the program did not start")
if not CONTROL:
    (host / "cgroup.procs").write_text(str(c.pids()["r0-mem1"]))
    need(wait(lambda: c.status()["racks"][0]["short_blades"]), "the blade is not short")

print(file=run.stdin, flush=True)
wait(run.poll, 11 if MODE == "late" else 3)  # The pager tries to shrink after a second, and nothing shows that it has given up.
out, said = run.communicate("\n", timeout=60)
verdict(out != "freed\nTrue\n", f"the program ended with {run.returncode}: {said.strip()}")
