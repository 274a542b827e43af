"""A drain returns once a blade's copies are on other blades, and `remove` never discards a copy that has not been replaced
(docs/operations.md, O22 and O25). `restart` refuses a step that would lose a page (docs/cluster.md, O6).

Part of a disk fails its reads for a few seconds, as when one device of a logical volume is out of reach, and then has all its data
again. Meanwhile the blade is drained. The switch knows that it could not read those pages. It writes "corrupt" to the new copy,
and frees the old one. The drain exits with 0, the volume is `healthy`, and `events` has nothing of it. The flushed pages are gone for good.
Without the drain, they can all be read once the fault has passed.

By default the volume has one copy. With MODE=shared it has two, all three blades are on the same disk, as after a plain `up`, and the
step is `restart --all`.

Cause (read): `finish_rebuild` (crates/core/control-state/src/rebuild.rs:350) is told `has_corrupt_pages`, but keeps only an absent
member's copy for that. One that is present is dropped, and nothing reports the pages.

CONTROL=1 has the same fault, and no planned step.
"""
# id: disk-4 at 27a980e6
# expected to fail: `drain` and `restart --all` free copies that they could not read, and exit with 0. 100 pages are gone, under `healthy`.
# loss: lost data

import time

from bad_disks import DiskRack, fill, lost
from harness import CONTROL, MODE, main, own_mounts, say
from harness.disks import connect

PAGES, FIRST_SLOT = 1024, 4098


def test():
    with DiskRack("--memory", 2, "--storage", 3) as rack:
        failing = [f"r0-disk{number}" for number in range(3 if MODE == "shared" else 1)]
        rack.give_disks(*failing)
        rack.spec('[class.single]\nextends = "mirrored"\nreplicas = 1\n')
        where = ["--on", "r0-disk0,r0-disk1"] if MODE == "shared" else ["--on", "r0-disk0", "--fate", "single"]
        rack("volume", "create", "v", "--size", "16MiB", *where)
        disk = connect(rack.export("v")[0])
        fill(disk, PAGES)
        disk.flush()
        for blade in failing:
            rack.drop_cache(blade)
            rack.tell(blade, f"reads {FIRST_SLOT + 300} {FIRST_SLOT + 400}")
        if CONTROL:
            say(f"{lost(disk, PAGES)} pages cannot be read during the fault")
        step = rack.attempt(*["status"] if CONTROL else ["restart", "--all"] if MODE == "shared" else ["drain", "r0-disk0"])
        for blade in failing:
            rack.tell(blade, "reads 0 0")
        time.sleep(2)
        state, said = rack.volume("v")["state"], (step.stdout + step.stderr).splitlines()[0]
        gone = lost(disk, PAGES)
        return gone, f"the step exited with {step.returncode} ({said}), the volume is {state}, and with sound disks {gone} flushed pages cannot be read"


own_mounts()
main(test)
