"""After an accepted loss, a service must wait for a mount whose first use the log has forgotten.

It would otherwise find none of its synced files, and sync new ones to the bare folder. With MODE=forced the loss is a forced recovery,
and the mount restarts by itself. CONTROL=1 lets the log go back only to after the first open."""
# id: recover-2 at 27a980e6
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
