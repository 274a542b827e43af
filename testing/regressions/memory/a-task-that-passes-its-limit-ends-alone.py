# variants: MODE=locked MODE=tmpfs
"""Two tasks with `--memory-max 96MiB` share a cgroup of 256 MiB. One stays just within its limit, and reads all its memory again and again,
so that many of its pages have two copies. The other takes 400 MiB: of heap, of locked memory, or of files in a tmpfs."""

import subprocess
import sys

from harness import MIB, MODE, cgroup, eventually, expect, main, need, own_mounts, sh
from holder import pooled_rack
from limited import delegate, setting, tasks_cgroups
from small_host import confine

STEADY = """
import os, select, zlib
blocks = [os.urandom(1 << 20) for _ in range(80)]
sums = list(map(zlib.crc32, blocks))
print(os.getpid(), flush=True)
while not select.select([0], [], [], 0)[0]:
    assert list(map(zlib.crc32, blocks)) == sums
"""
HEAP = "import os, time; blocks = [os.urandom(1 << 20) for _ in range(400)]; time.sleep(5)"
GREEDY = {
    "locked": [sys.executable, "-c", f"import ctypes; assert ctypes.CDLL(None).mlockall(3) == 0; {HEAP}"],
    "tmpfs": ["sh", "-c", "head -c 400M /dev/zero > files/big; sleep 5"],
}.get(MODE, [sys.executable, "-c", HEAP])


def test():
    with cgroup("memory") as group, pooled_rack() as rack:
        confine(group, 256, rack)
        delegate(rack, group)
        (rack.root / "files").mkdir()
        sh("mount", "-t", "tmpfs", "files", rack.root / "files")
        limit = "--memory-max", "96MiB"
        steady = rack.run("64MiB", sys.executable, "-c", STEADY, options=limit, stdin=subprocess.PIPE)
        pid = need(steady.stdout.readline().strip(), "the steady task did not start")
        expect("the limit that it can read", setting(pid, "memory"), 96 * MIB)

        greedy = rack.run("24MiB", *GREEDY, options=[*limit, "--name", "greedy"])
        said, cause = greedy.communicate(timeout=100)[0], "passed its limit of 96.0 MiB"
        expect(f"the greedy task, which said {said!r}", (greedy.returncode, cause in said), (123, True))
        expect("whether `why` names the limit", cause in rack("why", "greedy"), True)
        said = steady.communicate("\n", timeout=100)[0]
        eventually("their cgroups have gone", lambda: not tasks_cgroups(group))
        return steady.returncode != 0, f"the steady task gave {steady.returncode}, and said {said!r}"


own_mounts()
main(test)
