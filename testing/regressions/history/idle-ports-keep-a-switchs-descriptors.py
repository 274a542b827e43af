#!/usr/bin/python3
# id: seventh-1
"""The switches have descriptors for only some of the tasks' ports. Those that got a link keep it while they are idle, so
the others' requests wait until they fail. A takeover shares the links out anew, and can leave out a task that had one.

The limit is lowered so that a few tasks reach it. CONTROL=1 leaves it alone.
"""

import os
import resource
import signal
import time

import nbd
from harness import CONTROL, main, until
from harness.disks import connect
from regressions.history.area import FaultyRack

SPARE = 24
PATIENCE = 25


def unanswered(clients):
    """Reads a page through every client at once, and returns how many reads fail or outlast PATIENCE."""
    reads = [(client, client.aio_pread(nbd.Buffer(4096), 0)) for client in clients]
    deadline, missing = time.monotonic() + PATIENCE, 0
    for client, read in reads:
        try:
            client.poll(0)
            while not (is_done := client.aio_command_completed(read)) and time.monotonic() < deadline:
                client.poll(100)
        except nbd.Error:
            is_done = False
        missing += not is_done
    return missing


def scene():
    with FaultyRack("--processors", 2, "--memory", 2, "--storage", 1, "--pipelines", 1) as rack:
        rack("region", "create", "r", "--size", "1MiB")
        uris = [rack.export("r", "--name", f"t{n}", "--socket", rack.root / f"t{n}")[0] for n in range(SPARE + 6)]
        clients = [connect(uri) for uri in uris]
        clients[0].pwrite(b"kept" * 1024, 0)

        def switches():
            roles = {part["role"]: part["pid"] for part in rack.status()["parts"] if part["state"] == "live"}
            return all(roles.get(role) for role in ("active", "standby")) and (roles["active"], roles["standby"])

        active, standby = until("both switches", switches)
        # The standby needs as many as the active switch once it has taken over.
        limit = max(len(os.listdir(f"/proc/{pid}/fd")) for pid in (active, standby)) + SPARE
        for pid in () if CONTROL else (active, standby):
            resource.prlimit(pid, resource.RLIMIT_NOFILE, (limit, limit))
        if missing := unanswered(clients):
            return True, f"{missing} of {len(clients)} reads had no answer"
        os.kill(active, signal.SIGKILL)
        missing = unanswered(clients)
        return missing > 0, f"after a takeover, {missing} of {len(clients)} reads had no answer"


main(scene)
