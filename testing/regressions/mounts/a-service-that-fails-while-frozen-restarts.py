# variants: MODE=stop MODE=shared
"""Backup hooks run `fsfreeze` around a snapshot. A service that fails before its hook has thawed its volume must start again.

It has a writer, which waits in the frozen file system and cannot be killed there. MODE=stop gives `fatewire stop` in place of the
failure. With MODE=shared the volume is a `volume mount`, and only the service crashes. CONTROL=1 thaws in time."""

import os
import signal
from pathlib import Path

from harness import CONTROL, MODE, PagingRack, eventually, main, need, own_mounts, read_proc, sh, until

SERVICE = """
[ -e frozen ] && { echo more >> data/first; cp data/first copy; mv copy again; exec sleep 600; }
device=$(findmnt -no SOURCE data); echo $device $(cat /sys/block/${device##*/}/diskseq) > device
echo kept > data/first
fsfreeze -f data
date >> data/log &
[ "$1" = thaw ] && fsfreeze -u data
echo $! > writer; mv writer frozen; exec sleep 600
"""


def test():
    with PagingRack("--processors", 2, "--memory", 2, "--storage", 2) as rack:
        (probe := rack.root / "probe").mkdir()
        rack.spec("[class.service]\nrestart = true\n")
        rack("volume", "create", "data", "--size", "64MiB")
        options = ["--local", "16MiB", "--detach", "--name", "db", "--fate", "service", "--on", "r0-proc0"]
        if MODE == "shared":
            rack("volume", "mount", "data", rack.path("data"))
        else:
            options += "--volume", "data:data"
        rack("run", *options, "--", "sh", "-c", SERVICE, "sh", "thaw" if CONTROL else "", cwd=rack.root)
        until("the freeze", (rack.root / "frozen").exists)
        device, sequence = (rack.root / "device").read_text().split()
        known, writer = Path("/sys/block", Path(device).name), int((rack.root / "frozen").read_text())

        def is_attached():
            return (known / "loop").exists() and (known / "diskseq").read_text().strip() == sequence

        try:
            until("the writer to wait", lambda: CONTROL or "percpu_rwsem_wait" in read_proc(writer, "wchan"))
            rack("volume", "snapshot", "data@now")
            if MODE == "stop":
                rack.attempt("stop", "db", "--timeout", "1s", timeout=20)
            else:
                os.kill(rack.task("db")["pid"], signal.SIGKILL) if MODE else rack("declare-dead", "r0-proc0")
                eventually("the next start", (rack.root / "again").exists)
                need((rack.root / "again").read_text() == "kept\nmore\n", "the next start found other data")
            if MODE != "shared":
                eventually("the release of the old file system", lambda: not is_attached())
            return False, "the frozen file system held nothing up"
        finally:
            if is_attached():
                sh("mount", "-t", "ext4", device, probe), sh("fsfreeze", "-u", probe, check=False), sh("umount", probe)


own_mounts()
main(test)
