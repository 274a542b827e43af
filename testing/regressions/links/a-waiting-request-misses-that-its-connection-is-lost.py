"""Service resumes by itself (P10), also if a connection is lost while its only request waits in the switch.

A read waits for a paused blade of a patient class, and has been told so. The network then swallows the export's connection, on which
nothing more is sent, and the blade goes on. With MODE=relay the connection is a trunk. CONTROL=1 swallows nothing.
"""
# variants: MODE=relay

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, MODE, PAGE, SpreadRack, main, need, until
from harness.disks import connect, read
from scene import flows, swallow

SHARES = {"d": "racks.0 = { processors = 1 }", "a": 'controllers = ["ctl0"]\nracks.0 = { switches = 1 }', "c": "racks.0 = { memory = 2 }"}


def test():
    with SpreadRack(SHARES) as rack, ThreadPoolExecutor() as pool:
        rack.spec('version = 1\n[class.unmirrored]\nsilence = "20s"\n')
        rack("region", "create", "r", "--size", "1MiB", "--fate", "unmirrored", "--on", "c-r0-mem0")
        before = set(flows(rack, "d"))
        # The first tasks on a processor blade do not use its relay.
        uris = [rack.export("r", "--name", f"e{n}", "--socket", rack.path(f"s{n}"))[0] for n in range(10 if MODE == "relay" else 1)]
        disk, blade, processor = connect(uris[-1]), rack["c"].pid("c-r0-mem0"), rack["d"].pid("d-r0-proc0")
        disk.pwrite(b"x" * PAGE, 0)
        time.sleep(0.3)
        os.kill(blade, signal.SIGSTOP)
        answer = pool.submit(read, disk, PAGE, 0, 15)
        until("the reason for the wait", lambda: any("c-r0-mem0" in (task["waiting"] or "") for task in rack.status()["tasks"]))
        links = need([it for it in set(flows(rack, "d")) - before if (it[3] == processor) == (MODE == "relay")], "the connection")
        for link in () if CONTROL else links:
            swallow(rack, "d", link)
        os.kill(blade, signal.SIGCONT)
        began = time.monotonic()
        return answer.result() != b"x" * PAGE, f"the read ended {time.monotonic() - began:.1f} s after its blade went on"


main(test)
