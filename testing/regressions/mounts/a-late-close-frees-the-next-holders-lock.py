# id: mounts-4 at 0ef09670
"""Tasks that add to counters in `--map` files, each under `flock(LOCK_EX)`, lose no addition. There is no fault.

Each addition opens the file, locks it, reads, writes and closes it. A few unrelated programs wake often on the same cores.
CONTROL=1 keeps the file open, and uses LOCK_UN.
"""

import os
import struct
import subprocess

from harness import CONTROL, need, own_mounts, sh
from harness.disks import connect
from regressions.storage.area import main_with_rack

ROUNDS, SECONDS, TASKS, BUSY = 9, 10, 2, 4
VOLUMES = [f"v{number}" for number in range(8)]


def test(rack):
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])
    rack.dir.mkdir()
    sh("mount", "-t", "tmpfs", "-o", "size=1g,mode=755", "none", rack.dir)  # Only makes each commit quicker.
    rack.up(processors=2)
    program = rack.build("counter.c")
    for name in VOLUMES:
        rack("volume", "create", name, "--size", "1MiB")
    disks, added = list(map(connect, rack.export(*VOLUMES))), 0
    for _ in range(BUSY):
        rack.launch(program)
    maps = [f"--map={name}:{rack.path(name)}" for name in VOLUMES]
    words = rack.argv("run", "--local", "128MiB", *maps, "--", program, SECONDS, int(CONTROL), *map(rack.path, VOLUMES))

    for _ in range(ROUNDS):
        for task in [rack.launch(*words, stdout=subprocess.PIPE, text=True) for _ in range(TASKS)]:
            added += sum(map(int, task.communicate()[0].split()))
            need(task.returncode == 0, "a task failed")
        total = sum(struct.unpack("q", disk.pread(8, 0))[0] for disk in disks)
        if total != added:
            break
    return total != added, f"after {added} confirmed additions under exclusive locks, the counters add up to {total}"


own_mounts()
main_with_rack(test)
