"""A drain keeps a copy that it could not read, so that a passing read error loses nothing.

Part of a disk fails its reads while its blade is drained, and then has all its data again. By default the volume has one copy. With
MODE=shared it has two, all three blades are on the same disk, and the step is `restart --all`. CONTROL=1 takes no planned step.
"""
# id: disk-4 at 27a980e6
# variants: MODE=shared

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
