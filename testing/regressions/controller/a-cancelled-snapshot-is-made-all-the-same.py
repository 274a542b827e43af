# id: control-6 at 0ef09670
"""One `volume snapshot` takes effect at most once, and a confirmed `volume delete NAME@SNAP` cancels it.

The command waits, since the volume's blades are down. It is cancelled from another terminal, and the blades return.
MODE=twice: the command is suspended, as by Ctrl-Z. Its snapshot is made and deleted, and then the command resumes.
CONTROL=1 ends the command before the deletion.
"""
# variants: MODE=twice

import signal
import time

from harness import CONTROL, MODE, PIPED, Rack, finish, main, until
from old_logs import SMALL

DISKS = "r0-disk0", "r0-disk1"


def test():
    with Rack(*SMALL) as rack:
        rack("volume", "create", "data", "--size", "4MiB")
        rack.kill(*DISKS)
        until("the outage", lambda: rack.volume("data")["state"] == "unavailable")
        command = rack.launch(*rack.argv("volume", "snapshot", "data@x"), **PIPED)
        time.sleep(1)
        if CONTROL:
            command.kill()
            time.sleep(0.5)
        if MODE == "twice":
            command.send_signal(signal.SIGSTOP)
            rack.start(*DISKS)
            until("the snapshot", lambda: rack.named("volumes", "data@x"))
        if rack.attempt("volume", "delete", "data@x").returncode:
            return False, "the deletion was refused"
        if MODE == "twice":
            command.send_signal(signal.SIGCONT)
        else:
            rack.start(*DISKS)
        finish(command, 30)
        time.sleep(2)
        history = [it["cause"] for it in rack.events() if "data@x" in it["cause"]]
        return rack.named("volumes", "data@x"), f"after one snapshot and its confirmed deletion, the history is {history}"


main(test)
