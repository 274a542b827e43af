"""After an accepted loss, a service starts before its mount. It finds none of its synced files, and syncs new ones to the bare folder.

A restarting service first opens a file on a `volume mount` some time after its start. The log goes back to between the two, and
the operator follows docs/restoring.md: `down`, put the logs back, `up`, `proceed --accept-loss`. The service starts at once, counts 0 of
its 3 synced lines, and syncs more lines to the host's disk. The operator's new mount then covers them, and `status` says `healthy`.
With MODE=forced the loss is a forced recovery, and the mount restarts by itself. The service is quicker, gets EIO from the dead mount, and
exits for good. That is a race, which showed in two runs of three.

Promises: docs/services.md ("The service starts only when each [mount that it has used] has a live volume"), and docs/restoring.md (a sealed
rack "trusts nothing that [a lost command] could have changed", and "Services start again").

Cause (read): only the log records the mounts that a service has used (control-state/src/mounts.rs:61), and `seal` (roll_call.rs:126) trusts
that record. A seal could count each service as a user of every mount that its tenant has on its host.

CONTROL=1 lets the log go back only to after the first open.
"""
# id: recover-2 at 27a980e6
# expected to fail: A service starts before its mount, and syncs to the bare folder (K15). Beside a dead mount it gets EIO and exits for good.
# loss: lost data
# variants: MODE=forced

import shutil
import time

from forgetting import REPLICAS, SMALL, level, lose_the_others, take_one_away
from harness import CONTROL, MODE, Rack, main, need, on_exit, pause, unmount_beneath, until, wait

SERVICE = """
until [ -e go ]; do sleep 0.02; done
touch mnt/ledger || { echo failed; exit 1; }
lines=$(wc -l < mnt/ledger)
seq 3 >> mnt/ledger && sync mnt/ledger && echo found $lines
exec sleep 100
"""


def test():
    with Rack(*SMALL) as rack:
        on_exit(lambda: unmount_beneath(rack.root))
        said = lambda: [it for it in rack.attempt("logs", "books").stdout.splitlines() if it.startswith(("found", "failed"))]

        def remember():
            if MODE:
                return take_one_away(rack)
            until("the replicas", lambda: level(rack))
            copy = lambda: [shutil.copy(rack.folder(it) / "raft.redb", rack.root / it) for it in REPLICAS]
            pause([rack.pid(it) for it in REPLICAS], 0, copy)

        rack.spec("[class.service]\nrestart = true\n")
        rack("volume", "create", "v", "--size", "64MiB")
        rack("volume", "mount", "v", rack.path("mnt"), *(["--fate", "service"] if MODE else []))
        rack("run", "--detach", "--name", "books", "--fate", "service", "--local", "64MiB", "--", "sh", "-c", SERVICE, cwd=rack.root)
        away = CONTROL or remember()
        (rack.root / "go").touch()
        until("the first lines", said)
        away = remember() if CONTROL else away
        rack("volume", "create", "forgotten", "--size", "1MiB")
        if MODE:
            need(lose_the_others(rack, away), "the rack was not sealed")
        else:
            rack("down")
            for it in REPLICAS:
                shutil.copy(rack.root / it, rack.folder(it) / "raft.redb")
            need(rack.up_and_accept(), "the rack was not sealed")
            time.sleep(3)
            rack("volume", "mount", "v", rack.path("mnt"))
        wait(lambda: len(said()) > 1, 20)
        until("the mount", lambda: rack.volume("v")["tasks"])
        time.sleep(2)
        later, lines = said()[1:], len((rack.root / "mnt/ledger").read_text().splitlines())
        state = (rack.task("books") or {}).get("state", "gone")
        summary = rack("status").splitlines()[0]
        return later not in ([], ["found 3"]), f"it had synced 3 lines, then said {later} and is {state}; the volume has {lines}; {summary}"


main(test)
