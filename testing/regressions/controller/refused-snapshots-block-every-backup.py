# id: control-1 at 0ef09670
"""Snapshots that were interrupted, and later refused, do not block later snapshots or the cluster's backup.

A tenant's scheduled `volume snapshot` gives up 16 times while its volume's blades are down. The tenant then makes a
region, which fills its quota. The blades return, the region is deleted, and the rack is healthy.
CONTROL=1 sets no quota, so all 16 are made, and deleted.
"""

import subprocess
import time

from harness import CONTROL, PIPED, Rack, finish, main, until


def test():
    with Rack("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 2) as rack:
        rack("tenant", "set", "alice", "--regions", "unlimited" if CONTROL else 2)
        rack("credentials", "--tenant", "alice", "--out", rack.path("alice.key"))
        alice = {"env": rack.env | {"FATEWIRE_CREDENTIALS": rack.path("alice.key")}}
        rack("volume", "create", "data", "--size", "4MiB", **alice)
        rack("volume", "create", "ledger", "--size", "4MiB", "--tenant", "bob")
        rack.kill("r0-disk0", "r0-disk1")
        until("the outage", lambda: rack.volume("data")["state"] == "unavailable")
        for hour in range(16):
            rack.attempt("volume", "snapshot", f"data@{hour}", timeout=0.8, **alice)
        rack("region", "create", "scratch", "--size", "1MiB", **alice)
        rack.start("r0-disk0", "r0-disk1")
        until("the repair", lambda: rack.volume("data")["state"] == "healthy")
        time.sleep(5)
        for volume in rack.rows("volumes"):
            if "@" in volume["name"]:
                rack("volume", "delete", volume["name"], **alice)
        rack("region", "delete", "scratch", **alice)
        health = rack("status").splitlines()[0]

        snapshot = subprocess.Popen(rack.argv("volume", "snapshot", "data@now"), **alice, **PIPED)
        backup = subprocess.Popen(rack.argv("backup", rack.path("saved")), env=rack.env, **PIPED)
        ends = finish(snapshot, 75), finish(backup, 10)
        snapshot, backup = ((status, output.splitlines()[-1]) for status, output in ends)
        return snapshot[0] != 0 or backup[0] != 0, f"status: {health}; snapshot: {snapshot}; backup: {backup}"


main(test)
