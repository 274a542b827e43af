"""`scrub` exits with 1 if a blade stops because its disk fails every read.

The volume has three copies, or with MODE=two it has two. CONTROL=1 leaves the disk sound.
"""
# variants: MODE=two
# id: disk-6 at 27a980e6

from bad_disks import EVERYTHING, DiskRack, fill
from harness import CONTROL, MODE, main, own_mounts
from harness.disks import connect


def test():
    with DiskRack("--memory", 2, "--storage", 3) as rack:
        rack.give_disks("r0-disk0")
        rack.spec(f'[class.kept]\nextends = "mirrored"\nreplicas = {2 if MODE == "two" else 3}\n')
        rack("volume", "create", "v", "--size", "16MiB", "--fate", "kept", "--on", "r0-disk0,r0-disk1")
        disk = connect(rack.export("v")[0])
        fill(disk, 1024)
        disk.flush()
        rack("scrub")
        if not CONTROL:
            rack.tell("r0-disk0", f"reads {EVERYTHING}")
        scrub = rack.attempt("scrub")
        return not CONTROL and not scrub.returncode, f"`scrub` exited with {scrub.returncode}, and printed: {(scrub.stdout + scrub.stderr).strip()}"


own_mounts()
main(test)
