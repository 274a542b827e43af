# id: backup-13 at 0ef09670
"""A backup does not use the room that the rack keeps for rebuilding a dead blade's copies.

Three blades of 1 GiB hold nine volumes of 100 MiB, which leaves that room. A backup is killed, and later one
blade dies. A backup that is still running has the same effect for as long as it runs: MODE=slow pauses it instead.
CONTROL=1 lets the backup finish.
"""
# variants: MODE=slow

import signal

from harness import CONTROL, MODE
from regressions.storage.area import fill, main_with_rack


def test(rack):
    def count(wanted):
        return sum(map(wanted, rack.rows("volumes")))

    def degraded():
        return count(lambda it: it["tenant"] == "default" and it["state"] != "healthy")

    rack.up("--blade-size", "1GiB", storage=3)
    for number in range(9):
        rack("volume", "create", f"v{number}", "--size", "100MiB")
    handle = rack.open("v0")
    fill(handle, 0, 25000)
    handle.flush()

    backup = rack.launch(*rack.argv("backup", rack.path("saved")))
    if not CONTROL:
        is_reading = lambda: count(lambda it: it["tenant"] == "fatewire.backup" and it["tasks"] > 0)
        rack.wait(lambda: backup.poll() is not None or is_reading(), 20, 0.002)
        backup.send_signal(signal.SIGSTOP if MODE == "slow" else signal.SIGKILL)
    if CONTROL or MODE != "slow":
        backup.wait(30)

    health = rack("status").splitlines()[0]
    create = rack.attempt("volume", "create", "small", "--size", "1MiB", "--tenant", "ann")
    rack.kill("r0-disk0")
    rack.wait(lambda: rack.part("r0-disk0")["state"] != "live")
    rack.wait(lambda: not degraded(), 30)
    return degraded(), (
        f"{degraded()} of 9 volumes have not been rebuilt after 30 s; before the death status said {health!r}, "
        f"and a new volume of 1 MiB got {(create.stderr or create.stdout).strip()!r}"
    )


main_with_rack(test, 110)
