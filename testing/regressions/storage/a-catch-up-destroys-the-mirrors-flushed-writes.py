# id: record-1 at 0ef09670
"""Writes that were flushed to two copies outlive the loss of one storage blade and its disk (P2, O1, O12).

A volume has 256 MiB flushed on both of its blades, and a client goes on writing one other page, without a flush.
`fatewire restart` restarts the mirror. While that catches up, the other blade is lost with its disk. The mirror's disk has had no
fault, and no flush has been acknowledged without it. The flushed data must be readable, if need be after `volume choose`.

CONTROL=1 loses the blade only after the catch-up. MODE=pause has the mirror paused for 1.5 s in place of the restart, and its control
loses the blade before the mirror resumes. MODE=restore is the scene of `audit-restores.py` seed 43003: after the pause, `down`
meets the catch-up, and the first blade's folder goes back to a backup from before the writes.
"""
# variants: MODE=pause MODE=restore

import os
import shutil
import signal
import threading
import time

from harness import CONTROL, MIB, MODE, PIPED, Rack, main, need, say, sh, until, wait
from harness.disks import connect, read, write

SIZE, FIRST, MIRROR = 256, "r0-disk0", "r0-disk1"


def test():
    with Rack("--storage", 2) as rack:
        rack("volume", "create", "v", "--size", "512MiB", "--on", f"{FIRST},{MIRROR}")
        is_healthy = lambda: rack.volume("v")["state"] == "healthy"
        if MODE == "restore":
            need(write(connect(rack.export("v")[0]), b"old", flush=True), "a write before the backup")
            rack("down")
            sh("cp", "-a", "--sparse=always", rack.folder(FIRST), rack.path("backup"))
            rack.up_again()
        until("a healthy volume", is_healthy)
        disk, block = connect(rack.export("v")[0]), os.urandom(MIB)
        for at in range(SIZE):
            disk.pwrite(block, at * MIB)
        disk.flush()
        need(is_healthy(), "both copies should have the flush")

        done = threading.Event()

        def go_on_writing():
            for _ in range(20000):
                if done.wait(0.002) or not write(disk, b"x" * 4096, 500 * MIB):
                    return

        threading.Thread(target=go_on_writing, daemon=True).start()
        is_catching_up = lambda: rack.volume("v")["extents"][0]["rebuilt_pages"] > 0
        if MODE:
            rack.signal(signal.SIGSTOP, MIRROR)
            until("the mirror's declaration", lambda: rack.part(MIRROR)["state"] == "dead")
            time.sleep(0.3)
            if not CONTROL:
                rack.signal(signal.SIGCONT, MIRROR)
                until("the catch-up", is_catching_up, step=0.005)
        else:
            restart = rack.launch(*rack.argv("restart", MIRROR), **PIPED)
            if CONTROL:
                need(restart.wait(60) == 0, "the restart")
            else:
                until("the catch-up", lambda: is_catching_up() or restart.poll() is not None, step=0.005)

        done.set()
        if MODE == "restore":
            rack.kill(*[MIRROR] * CONTROL)
            rack.attempt("down")
        rack.kill(FIRST)
        shutil.rmtree(rack.folder(FIRST))
        if MODE == "restore":
            os.rename(rack.path("backup"), rack.folder(FIRST))
            rack.up_again(check=False)
        else:
            rack.send(signal.SIGCONT, MIRROR)
            rack.start(FIRST, check=False)

        def kept():
            if not wait(lambda: rack.volume("v")["state"] in ("healthy", "degraded"), 5):
                return 0
            again = connect(rack.export("v")[0])
            return next((at for at in range(SIZE) if read(again, MIB, at * MIB) != block), SIZE)

        time.sleep(3)
        if (found := kept()) < SIZE:
            say(rack.volume("v")["state"], "-", rack.volume("v")["cause"])
            choice = rack.attempt("volume", "choose", "v", MIRROR)
            say(f"volume choose v {MIRROR} gave {choice.returncode}:", (choice.stdout + choice.stderr).strip())
            time.sleep(1)
            found = kept()
        used = sh("du", "-sm", rack.folder(MIRROR)).stdout.split()[0]
        return found < SIZE, f"{found} of {SIZE} flushed MiB can be read, and the volume is {rack.volume('v')['state']}; the mirror's sound disk holds {used} MiB"


main(test)
