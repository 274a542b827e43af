"""`backup` must not replace a backup whose restore was interrupted while it filled the volumes.

A volume is deleted by mistake, and its `restore` is interrupted. The nightly `backup` then runs into the same folder. The repeated
`restore` must bring the volume back. CONTROL=1 leaves out the nightly backup."""
# id: ops-19 at 27a980e6

import os
import signal

from harness import CONTROL, MIB, PIPED, Rack, main, need, say, until
from harness.disks import connect

SHAPE = "--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 1
PIECE = 16 * MIB


def test():
    with Rack(*SHAPE) as rack:
        saved, data = rack.root / "saved", [os.urandom(PIECE) for _ in range(12)]
        names = lambda: [(it["tenant"], it["name"]) for it in rack.rows("volumes")]
        rack("volume", "create", "ledger", "--size", "256MiB")
        disk = connect(rack.export("ledger", "--name", "served")[0])
        for nth, piece in enumerate(data):
            disk.pwrite(piece, nth * PIECE)
        disk.shutdown()
        rack("stop", "served")
        rack("backup", saved)
        rack("volume", "delete", "ledger")

        restore = rack.launch(*rack.argv("restore", saved), **PIPED)
        until("the fill", names, 30, 0.005)
        restore.send_signal(signal.SIGHUP)
        need(restore.wait(30) and ("default", "ledger") not in names(), "a restore that ends before its volume appears")
        for command in ("restore",) if CONTROL else ("backup", "restore"):
            done = rack.attempt(command, saved)
            say(f"{command}:", done.returncode, done.stdout.strip(), done.stderr.strip())

        if ("default", "ledger") not in names():
            return True, f"the rack has {names()}, and the backup {len(os.listdir(saved / 'fatewire-chunks'))} chunks"
        disk = connect(rack.export("ledger")[0])
        is_right = all(disk.pread(PIECE, nth * PIECE) == piece for nth, piece in enumerate(data))
        return not is_right, f"the volume is back, and right: {is_right}"


main(test)
