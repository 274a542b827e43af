"""A service has printed 2 MB when the cluster's disk runs short. Its next lines must cost it only as much old output, and its
log must not grow. CONTROL=1 leaves the disk empty."""

import os

from harness import CONTROL, MIB, Rack, main, own_mounts, sh, unmount_beneath, until

PROGRAM = "seq 300000; until [ -e go ]; do sleep 0.05; done; for n in $(seq 200); do seq 1000; sleep 0.002; done; echo end; exec sleep 600"


class OnItsOwnDisk(Rack):
    def stop(self):
        super().stop()
        unmount_beneath(self.root)


def test():
    own_mounts()
    rack = OnItsOwnDisk("--processors", 1, "--memory", 2, "--storage", 0, "--pipelines", 1)
    (disk := rack.root / "disk").mkdir()
    sh("mount", "-t", "tmpfs", "-o", "size=256m,huge=never", "none", disk)
    rack.use_folder(str(disk / "rack"))
    with rack:
        rack("run", "--detach", "--name", "talker", "--local", "16MiB", "--", "sh", "-c", PROGRAM, cwd=rack.root)
        until("the first output", lambda: rack("logs", "talker").rstrip().endswith("300000"))
        before, room = len(rack("logs", "talker")), os.statvfs(disk)
        if not CONTROL:
            sh("fallocate", "--length", room.f_bavail * room.f_frsize - 48 * MIB, disk / "ballast")
        (rack.root / "go").touch()
        until("the later output", lambda: rack("logs", "talker").rstrip().endswith("end"))
        after = len(rack("logs", "talker"))
        return after < before - 8192 or (after > before + 8192 and not CONTROL), f"the log had {before} bytes, and has {after}"


main(test)
