# variants: MODE=stop
"""A process has a file of a dead mount mapped. The mount's next start waits, so it is never given up, and `status` names the process.
A snapshot can be made meanwhile. The mount comes back by itself once the process has let go. With MODE=stop it is stopped as it waits,
and then forced. CONTROL=1 lets go first."""

import mmap
import os
import signal

from harness import CONTROL, MODE, eventually, expect, wait
from regressions.clients.area import disk_of, is_replaced, main_with_rack


def body(rack):
    rack.up(processors=1, pipelines=1)
    rack("volume", "create", "data", "--size", "32MiB")
    rack.spec("[class.service]\nrestart = true\n")
    rack.mount("data", rack.path("m"), "m", "--fate", "service")
    with open("m/file", "w+b", buffering=0) as file:
        file.write(b"one"), os.fsync(file)
        held, disk = mmap.mmap(file.fileno(), 3), disk_of("m")
    if CONTROL:
        held.close()
    os.kill(rack.task("m")["pid"], signal.SIGKILL)

    def causes():
        return [it["cause"] for it in rack.status()["racks"][0]["services_down"]]

    if not CONTROL:
        eventually("the process in `status`", lambda: any(f"{os.getpid()} (" in it for it in causes()))
        waiting = rack.task("m")["id"]
        rack("volume", "snapshot", "data@now")
        expect("the start, and a new mount beside the mapping", (rack.task("m")["id"], bool(is_replaced("m", disk))), (waiting, False))
    if MODE and not CONTROL:
        expect("the status of `stop`", rack.attempt("stop", "m").returncode, 0)
        rack.mount("data", rack.path("m"), "m", "--fate", "service", "--force")
    else:
        held.close()
    return not wait(lambda: is_replaced("m", disk) and not causes(), 30), "the mount waited for the mapping's end"


main_with_rack(body)
