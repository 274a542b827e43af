# id: control-8 at 0ef09670
"""A tenant that keeps to every quota cannot end the controller by what its service prints.

The cluster's folder is on a disk of 384 MiB. A tenant with a quota of one task and no storage runs detached jobs, one
after the other, and each prints 16 MB. Meanwhile the operator makes regions for another tenant.
MODE=one runs a single `yes` instead, of which a host "keeps the last 16 MiB".
CONTROL=1 sends the output to /dev/null.
"""
# variants: MODE=one

import itertools
import os
import time

from harness import CONTROL, MIB, MODE, Rack, main, own_mounts, sh, unmount_beneath
from old_logs import REPLICAS, SMALL

DISK_MIB = int(os.environ.get("DISK_MIB", "384"))


class OnItsOwnDisk(Rack):
    def stop(self):
        super().stop()
        unmount_beneath(self.root)


def test():
    own_mounts()
    rack = OnItsOwnDisk(*SMALL)
    (disk := rack.root / "disk").mkdir()
    sh("truncate", "--size", DISK_MIB * MIB, rack.path("image"))
    sh("mkfs.ext4", "-q", "-b", 4096, rack.path("image"))
    sh("mount", "-o", "loop", rack.path("image"), disk)
    rack.use_folder(str(disk / "rack"))
    with rack:
        limits = "--tasks", 1, "--storage", 0, "--regions", 0, "--memory", "64MiB", "--local", "16MiB", "--bandwidth", "1MB/s"
        rack("tenant", "set", "alice", *limits)
        rack("credentials", "--tenant", "alice", "--out", rack.path("alice.key"))
        program = ("yes | head -c 16000000" if MODE != "one" else "exec yes") + " > /dev/null" * CONTROL
        end, most = time.monotonic() + 20, 0
        for number in itertools.count():
            if MODE != "one" or not number:
                rack.attempt("run", "--detach", "--local", "16MiB", "--", "sh", "-c", program, env=rack.env | {"FATEWIRE_CREDENTIALS": rack.path("alice.key")})
            rack.attempt("region", "create", f"r{number}", "--size", "1MiB", "--tenant", "bob")
            most = max(most, int(sh("du", "-sm", rack.dir / "logs", check=False).stdout.split()[0]))
            dead = [name for name in REPLICAS if not rack.pid(name)]
            if len(dead) > 1 or time.monotonic() > end:
                break
        made = rack.attempt("region", "create", "last", "--size", "1MiB", "--tenant", "bob")
        return dead, f"the output took up to {most} MiB; replicas that ended: {dead}; bob's command: {(made.stderr or made.stdout).strip()}"


main(test)
