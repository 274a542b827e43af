"""A backup must not end another tenant's program by taking the last rows of a switch's table.

Promises: a backup's snapshots "count against no quota and no blade's size" (docs/backups.md), and "a tenant cannot fill one of the
switch's tables" (docs/operations.md). A backup whose snapshot does not fit names that volume (docs/known-issues.md).

The translation table has 1,024 rows, and ann's sparse volume takes just under half, which is well within her share. While `backup`
reads its snapshot, the table is full, and a slow disk makes that last eight seconds. Bob's program grows meanwhile, and is ended.
`backup` exits with 0.

Cause (read): the backup's tenant is exempt from the shares, and may take every free row
(crates/core/control-state/src/shares.rs:42). If a tenant's volumes do not all fit, the backup drops only as many as it must
(crates/core/control-state/src/cuts.rs, `plan_cut_volumes`), so it then fills the table too.

CONTROL=1 takes no backup."""
# id: ops-17 at 27a980e6
# expected to fail: If a backup's snapshots fill the switch's table of groups, another tenant's growing program is ended.

import sys

from harness import CONTROL, MIB, PIPED, Rack, finish, main, own_network, say, until, wait
from harness.disks import connect

own_network()
HEAD = """blade_size = "16TiB"
tables = { tasks = 16384, regions = 32768, mappings = 131072, groups = 1024, updates_per_second = 20000 }"""
SLOW_DISK = "strace", "-f", "--seccomp-bpf", "-o", "/dev/null", "-e", "trace=fsync", "-e", "inject=fsync:delay_enter=500000"
PROGRAM = """
import os, sys, time
print("ready", flush=True)
while not os.path.exists(sys.argv[1]):
    time.sleep(0.01)
heap = bytearray(b"x") * (400 << 20)
print("grown", flush=True)
"""


def test():
    rack = Rack()
    rack.use_topology("a", "switches = 2, processors = 2, memory = 2, storage = 2", 40, HEAD)
    with rack:
        go = rack.root / "go"
        rack("volume", "create", "archive", "--size", f"{510 * 16}GiB", "--tenant", "ann")
        disk = connect(rack.export("archive", "--tenant", "ann")[0])
        for chunk in range(64):
            disk.pwrite(b"%d" % chunk, chunk * 4 * MIB)
        words = "run", "--tenant", "bob", "--name", "job", "--local", "32MiB", "--", sys.executable, "-c", PROGRAM, go
        job = rack.launch(*rack.argv(*words), **PIPED)
        until("the job", job.stdout.readline)
        if not CONTROL:
            backup = rack.launch(*SLOW_DISK, *rack.argv("backup", rack.root / "saved"), **PIPED)
            wait(lambda: backup.poll() is not None or any(it["tenant"] == "fatewire.backup" for it in rack.rows("volumes")))
        go.touch()
        status, output = finish(job, 90)
        if not CONTROL:
            say("backup:", *finish(backup, 90))
        return status != 0, f"bob's program exited with {status}: {output}"


main(test)
