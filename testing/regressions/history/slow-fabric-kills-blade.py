#!/usr/bin/python3
# id: history-6
"""Healthy memory blades on slow links are declared dead after a burst of writes, which loses a mirrored region.

`fatewire fabric` limits the links of a region's two blades to 1 MB/s, of which the manual says "a slow fabric kills nothing". 28 NBD connections
then write 1 MiB each at once. Each pipeline's ping queues behind its pages, and the wait counts as a stuck thread, though each blade acknowledges
a write every 4 ms meanwhile. Both blades are declared dead after `last_copy_grace`, and the region is lost, with the writes that were acknowledged before.
CONTROL=1 sends the same writes one after another. ONE=1 slows a single blade, with 8 writes: that one is declared dead after 5 s.
"""

import os
import threading
import time

import nbd
from harness import CONTROL, main
from regressions.history.area import FaultyRack

SLOW, WRITES = (["r0-mem0"], 8) if os.environ.get("ONE") else (["r0-mem0", "r0-mem1"], 28)


def scene():
    with FaultyRack("--processors", 1, "--memory", 3, "--storage", 1, "--pipelines", WRITES // 4) as rack:
        rack("region", "create", "r", "--size", 2 * WRITES << 20, "--spread", "--on", "r0-mem0,r0-mem1")
        uri, clients, errors = (
            rack.export("r", "--name", "e", "--socket", rack.root / "a")[0],
            [nbd.NBD() for _ in range(WRITES)],
            [],
        )
        for n, client in enumerate(clients):
            client.connect_uri(uri)
            client.pwrite(b"kept" * 1024, (n << 21) + (1 << 20))
        for blade in SLOW:
            rack("fabric", "--part", blade, "--bandwidth", "1MB/s")
        time.sleep(1)

        def write(n):
            try:
                clients[n].pwrite(b"x" * (1 << 20), n << 21)
            except nbd.Error as error:
                errors.append(error.string)

        threads = [threading.Thread(target=write, args=(n,)) for n in range(WRITES)]
        for thread in threads:
            thread.start()
            if CONTROL:
                thread.join()
        for thread in threads:
            thread.join()
        deaths = [e["cause"] for e in rack.events() if e["event"] == "declared"]
        return bool(
            deaths
        ), f"declared: {deaths}; {len(errors)} of {WRITES} writes failed; the region is {rack.region('r')['state']}"


main(scene)
