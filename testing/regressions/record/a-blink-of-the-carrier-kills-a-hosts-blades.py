"""Cuts shorter than about 0.7 of `silence` kill nothing, and a cut costs its own length and little more (docs/failures.md, "A flapping
host").

A host's cable loses its carrier for 0.3 s, as when a port resets. By default Linux then forgets its neighbours, and asks for them
again only after a second.

CONTROL=1 cuts the host off as long, but keeps the carrier.
"""
# id: record-4 at 27a980e6
# timing: a stall on crowded cores looks like a longer cut

import time

from harness import CONTROL, SpreadRack, inside, main, sh, until
from harness.disks import connect, write
from harness.namespaces import is_healthy

SHARES = {
    "a": 'controllers = ["ctl0"]\nracks.0 = { switches = 1, processors = 1, memory = 1 }',
    "b": 'controllers = ["ctl1"]\nracks.0 = { switches = 1, processors = 1, memory = 1 }',
    "c": 'controllers = ["ctl2"]\nracks.0 = { processors = 1, memory = 1 }',
}
CUT_SECONDS, CUTS = 0.3, 8
STEPS = ("nomaster", "master hub") if CONTROL else ("down", "up")


def test():
    with SpreadRack(SHARES) as rack:
        rack("region", "create", "r", "--size", "1MiB", "--on", "a-r0-mem0,c-r0-mem0")
        deaths, stalls = [], []
        for cut in range(CUTS):
            until("a whole rack", lambda: is_healthy(rack.status()), 60)
            disk = connect(rack["c"].export("--name", f"e{cut}", "--on", "c-r0-proc0", "r")[0])
            time.sleep(1.5)
            since, began = rack.events()[-1]["seq"], time.monotonic()
            for step, pause in zip(STEPS, (CUT_SECONDS, 0)):
                sh(*inside("hub", "ip", "link", "set", "to-c", *step.split()))
                time.sleep(pause)
            write(disk, b"x")
            stalls.append(round(time.monotonic() - began, 2))
            time.sleep(1)
            declared = [it for it in rack.events() if it["seq"] > since and it["event"] == "declared"]
            deaths.append([name for it in declared for name in [it["part"], *it["tasks"]]])
            rack.attempt("stop", f"e{cut}")
        fatal = [it for it in deaths if it]
        return fatal or min(stalls) > 0.9, f"{len(fatal)} of {CUTS} cuts of {CUT_SECONDS} s killed something: {fatal}; a write waited {stalls} s"


main(test)
