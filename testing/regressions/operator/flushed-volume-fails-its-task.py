#!/usr/bin/python3
# id: operator-K21
# expected to fail: If a volume's copies, the switch and one user's processor crash together, its other tasks fail though nothing was lost.
"""Two exports share a volume, and every write is flushed. Both storage blades, the active switch and the first export's
processor crash together. The second export is ended, though its processor lives and the volume has lost nothing.

CONTROL=1 spares the first export's processor.
"""

import signal

import nbd
from harness import CONTROL, PAGE, need, verdict
from regressions.operator.area import Cluster, page, wait

c, BLADES = Cluster(), ["r0-disk0", "r0-disk1"]
c.up("--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 2)
c("volume", "create", "v", "--size", "16MiB")
exports = [c.open("v", "--on", f"r0-proc{n}") for n in range(2)]
for n, (handle, _) in enumerate(exports):
    handle.pwrite(page("kept", n), n * PAGE)
    handle.flush()
active = need(wait(lambda: [part["name"] for part in c.status()["parts"] if part["role"] == "active"]), "a switch")
victims = [*active, *BLADES, *([] if CONTROL else ["r0-proc0"])]
for name in victims:
    c.signal(signal.SIGSTOP, name)
c.kill(*victims)
c("start", *victims, "--no-wait")
c.healthy(15)
survivor, task = exports[1]
try:
    survivor.pwrite(page("kept", 2), 2 * PAGE)
    survivor.flush()
except nbd.Error as error:
    print(c.attempt("why", task).stdout)
    verdict(True, f"the second export gives '{error.string}', and the flushed pages are {c.reads('v', 2)}")
verdict(False, "the second export carries on")
