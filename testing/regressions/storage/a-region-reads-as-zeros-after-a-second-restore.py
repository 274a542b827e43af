#!/usr/bin/python3
"""The log goes back to before a region was made, so the memory blades free it. The operator sees the mistake, and puts a later
backup in its place. The region must then have its pages, or say that it has lost them.
"""

import os
import signal
import time

from regressions.storage.area import check, main_with_rack
from regressions.storage.backups import PAGES, REPLICAS, back_up, put_back, write

RESTARTED = [*REPLICAS, "r0-switch0", "r0-switch1", "r0-proc0"]


def test(rack):
    def save(label):
        replicas = [it["pid"] for it in rack.status()["parts"] if it["name"] in REPLICAS]
        for pid in replicas:
            os.kill(pid, signal.SIGSTOP)
        back_up(rack, label, REPLICAS)
        for pid in replicas:
            os.kill(pid, signal.SIGCONT)

    def restore(label):
        rack.kill(*RESTARTED)
        put_back(rack, label, REPLICAS)
        rack.fw("start", *RESTARTED)
        rack.accept_loss()
        rack.fw("region", "create", label, "--size", "1MiB")
        write(rack, 1, label)

    rack.up()
    save("early")
    rack.fw("region", "create", "v", "--size", "16MiB")
    write(rack, 1)
    save("late")
    if not os.environ.get("CONTROL"):
        restore("early")
        time.sleep(3)
    restore("late")
    state = next(it["state"] for it in rack.status()["regions"] if it["name"] == "v")
    if state in ("lost", "tainted"):
        return False, f"the region is {state}"
    _, wrong = check(rack.open("v"), 0, PAGES, 1)
    return bool(wrong), f"the region is {state}, and {len(wrong)} of its {PAGES} pages are wrong"


main_with_rack(test)
