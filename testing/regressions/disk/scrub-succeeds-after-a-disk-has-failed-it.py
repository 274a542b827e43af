"""`scrub` reads every copy from disk, and exits with 1 if copies differ or cannot be read (docs/operations.md, O61).

A volume has three copies, and one of their disks fails every read. That blade exits at the scrub's first read. The scrub starts again
with the other two, exits with 0, and prints what it prints for a sound rack. With two copies (MODE=two) it also exits with 0.

Cause (read): `restart_scrub` (crates/core/switch/src/group/scrub.rs:33) forgets that a member has left, and the command
(crates/fatewire/src/operate/scrub.rs:74) fails only for a group of which no copy was read.

CONTROL=1 leaves the disk sound.
"""
# id: disk-6 at 27a980e6
# expected to fail: `scrub` exits with 0 when a copy cannot be read. With three copies it prints nothing unusual.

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
