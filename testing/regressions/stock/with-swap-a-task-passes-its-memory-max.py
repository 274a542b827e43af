"""On a host with swap, a task with `--memory-max 32MiB` writes 128 MiB of files in a tmpfs, and must be ended. CONTROL=1 leaves swap off.

Promise (docs/sizing.md, "A task's own limits"): beyond `--memory-max` the task fails with that limit as its cause, and the limit
bounds what is local together with files in a tmpfs.
"""
# id: stock-2 at 27a980e6
# guest only: it needs swap, or the controllers of cgroup v2

import os

from harness import MIB, PagingRack, main
from swapping import prepare_guest

FILE = "/dev/shm/filled"
FILL = f"""head -c 128M /dev/zero | tr '\\0' x > {FILE}; sleep 1
cd /sys/fs/cgroup$(cut -d: -f3 /proc/self/cgroup) && grep '' memory.max memory.current memory.swap.max memory.swap.current"""


def test():
    prepare_guest()
    with PagingRack("--processors", 1, "--memory", 2, "--storage", 0) as rack:
        run = rack.run("16MiB", "sh", "-c", FILL, options=["--memory-max", "32MiB"])
        said = " ".join(run.communicate(timeout=100)[0].split())
        size = os.stat(FILE).st_size // MIB
        os.remove(FILE)
        is_ended = run.returncode == 123 and "passed its limit" in said
        return not is_ended, f"the task wrote {size} MiB under a limit of 32, gave {run.returncode}, and said {said!r}"


main(test)
