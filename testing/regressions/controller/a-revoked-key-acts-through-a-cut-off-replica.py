"""A key is revoked while one follower's host is cut off. After `--revoke` has returned, the key gives a command on that host, and the cut heals.

The command must be refused. CONTROL=1 leaves the cut out."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, MIB, main
from regressions.controller.area import Hosts, until

ROUNDS = 16


def test():
    homes = {"ctl0": "a", "ctl1": "b", "ctl2": "c"}
    shares = {host: f'controllers = ["{name}"]' for name, host in homes.items()}
    shares["p"] = "racks.0 = { switches = 2, processors = 1, memory = 2, storage = 2 }"
    with Hosts(shares, home="p") as rack, ThreadPoolExecutor() as pool:
        client, made = rack["p"], 0
        for number in range(ROUNDS):
            until("the rack to serve", lambda: client.settled(3) and client.serving())
            leader, key = until("a leader", client.leader), rack.path(f"{number}.key")
            host = next(host for name, host in homes.items() if name != leader)
            client("credentials", "--tenant", "k", "--out", key)
            if not CONTROL:
                rack.cut([host], [it for it in shares if it != host])
            client("credentials", "--tenant", "k", "--revoke")
            env = os.environ | {"FATEWIRE_CREDENTIALS": key}
            command = pool.submit(rack[host].attempt, "region", "create", f"x{number}", "--size", MIB, env=env)
            time.sleep([0.1, 0.3, 0.6, 1][number % 4])
            rack.heal()
            done = command.result()
            print(done.returncode, done.stdout.strip(), done.stderr.strip())
            made += any(it["name"] == f"x{number}" for it in client.status()["regions"])
    return made > 0, f"{made} of {ROUNDS} revoked keys made a region"


main(test)
