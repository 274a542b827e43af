"""`down`, a new binary and `up` must keep every volume, whatever has happened beside a service's move.

Promise: "Stored data opens in every later release" (docs/upgrading.md).

In the folder, 27a980e6 has moved a service with a `--volume`, and that volume was deleted in the pause. Two other volumes were then
made, written and flushed, and `down` succeeded. A replay that refused the deletion would give the later volumes
other ids than their copies have.

In MODE=drained the move's target was drained as the heir asked for its mount. That must replay as a refusal.

CONTROL=1 opens a folder whose move was left alone. RECORD=BINARY makes the folder anew with that release."""
# variants: MODE=drained

import os
import time

from harness import CONTROL, HERE, MODE, PAGE, PIPED, Rack, main, need, own_network, sh, until, wait
from harness.disks import connect
from moves.servers import CLASS, use_criu

HISTORY = "plain" if CONTROL else MODE or "deleted"
FOLDER = HERE / f"move-{HISTORY}-at-27a980e6.tar.xz"
NAMES = "a", "b"


def record():
    use_criu()
    rack = Rack("--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 1)
    rack.binary = os.environ["RECORD"]
    with rack:
        rack.spec(CLASS)
        rack("volume", "create", "data", "--size", "16MiB")
        options = "--name", "svc", "--fate", "svc", "--local", "24MiB", "--on", "r0-proc0", "--volume", "data:data"
        bare = {"PATH": "/usr/bin:/bin", "FATEWIRE_DIR": str(rack.dir)}
        rack("run", "--detach", *options, "--", "sleep", 1000, cwd=rack.root, env=bare)
        source = rack.task("svc")["id"]
        if HISTORY == "drained":
            rack.inject("0s delay ctl0,ctl1,ctl2 and r0-proc1 by 150ms for 4s\n")
        rack.launch(*rack.argv("move", "svc"), **PIPED)
        if HISTORY == "deleted":
            until("the deletion", lambda: rack.attempt("volume", "delete", "data").returncode == 0, 5, 0)
        else:
            until("the heir", lambda: rack.task("svc")["id"] != source, 10, 0)
        if HISTORY == "drained":
            time.sleep(0.35)
            rack("drain", "r0-proc1", "--no-wait")
            until("the refusal", lambda: "cannot mount data: r0-proc1 is drained; use another," in rack("logs", "svc"))
            rack("undrain", "r0-proc1")
        time.sleep(2)
        rack.attempt("stop", "svc")
        for name in NAMES:
            rack("volume", "create", name, "--size", "8MiB")
            disk = connect(rack.export(name, "--name", name)[0])
            disk.pwrite(name.encode() * PAGE, 0)
            disk.flush()
            del disk
            rack("stop", name)
        rack("down")
        left_out = "--exclude=rack/logs/*", "--exclude=rack/sockets/*"
        sh("tar", "--create", "--xz", "--sparse", "--directory", rack.root, "--file", FOLDER, *left_out, "rack")
    return False, f"recorded {FOLDER.name}"


def test():
    rack = Rack()
    sh("tar", "--extract", "--directory", rack.root, "--file", FOLDER)
    was_sealed = rack.up_and_accept()
    need(wait(lambda: all(rack.volume(it)["state"] == "healthy" for it in NAMES), 30) or was_sealed, "healthy volumes")
    found = [bytes(connect(rack.export(name)[0]).pread(1, 0)) for name in NAMES]
    return was_sealed or found != [b"a", b"b"], f"the rack was {'' if was_sealed else 'not '}sealed, and the volumes hold {found}"


own_network()
main(record if "RECORD" in os.environ else test)
