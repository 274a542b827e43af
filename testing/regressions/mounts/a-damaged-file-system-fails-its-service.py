# variants: MODE=shared MODE=grave
"""After an error, ext4 turns a volume read-only. Its service must fail with that cause, and start again on a checked file system.

The error is raised through the file system's own `trigger_fs_error`. With MODE=shared the volume is a `volume mount`. MODE=grave does
damage that no check may repair unasked, so a mount must refuse it and give a command that does. CONTROL=1 does no damage."""

import os
import re
from pathlib import Path

from harness import CONTROL, MODE, PagingRack, eventually, expect, main, own_mounts, sh, until

SERVICE = """
device=$(findmnt -no SOURCE data | tail -n 1); echo start >> data/starts; sync -f data
echo $device $(cat /sys/fs/ext4/${device##*/}/errors_count) $(wc -l < data/starts) > note; mv note started; exec sleep 600
"""


def refuses_grave_damage(rack):
    use = "run", "--local", "64MiB", "--volume", "data:data", "--"
    rack(*use, "sh", "-c", "mkdir data/folder; echo kept > data/folder/file", cwd=rack.root)
    for request in [] if CONTROL else ["unlink folder", "ssv state 3"]:
        rack("run", "--local", "64MiB", "--map", "data:disk", "--", "debugfs", "-w", "-R", request, "disk", cwd=rack.root)
    done = rack.attempt(*use, "true", cwd=rack.root)
    expect("a refusal", done.returncode, 0 if CONTROL else 125)
    for command in re.findall("`fatewire (.*)`", done.stderr):
        rack.attempt(*command.replace("NAME", "data").split(), cwd=rack.root)
    expect("the file", rack(*use, "sh", "-c", "cat $(find data -name file)", cwd=rack.root), "kept")
    return False, "it was refused until it had been repaired"


def test():
    with PagingRack() as rack:
        rack.env["PATH"] = os.environ["PATH"] + ":/usr/sbin:/sbin"
        rack.spec("[class.service]\nrestart = true\n")
        rack("volume", "create", "data", "--size", "64MiB")
        if MODE == "grave":
            return refuses_grave_damage(rack)
        options = ["--local", "16MiB", "--detach", "--name", "db", "--fate", "service"]
        if MODE == "shared":
            rack("volume", "mount", "data", rack.path("data"), "--fate", "service")
        else:
            options += "--volume", "data:data"
        rack("run", *options, "--", "sh", "-c", SERVICE, cwd=rack.root)
        note = rack.root / "started"
        until("the start", note.exists)
        device = Path(note.read_text().split()[0]).name
        if CONTROL:
            return False, "nothing was damaged"
        note.unlink()
        Path("/sys/fs/ext4", device, "trigger_fs_error").write_text("a trial\n")
        eventually("the next start", note.exists)
        expect("the errors and the starts on the volume", note.read_text().split()[1:], ["0", "2"])
        expect("the cause", "ext4 found an error" in sh(*rack.argv("events"), env=rack.env).stdout, True)
        return False, "the service started again on a checked file system"


own_mounts()
main(test)
