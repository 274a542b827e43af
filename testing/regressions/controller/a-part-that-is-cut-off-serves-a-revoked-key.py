# variants: PART=processor
"""A host with a replica is cut off, and a key is revoked. The replica must not show that key the tenant's regions.

With PART=processor, the host has a processor blade, and loses only the replicas. That blade would still let the key stop
tasks, so `--revoke` must fail and name it. CONTROL=1 leaves the cut out."""

import os

from harness import CONTROL, MIB, main
from regressions.controller.area import Hosts, until

HOMES = {"ctl0": "a", "ctl1": "b", "ctl2": "c"}


def test():
    shares = {host: f'controllers = ["{name}"]' for name, host in HOMES.items()}
    shares["p"] = "racks.0 = { switches = 2, memory = 2, storage = 2 }"
    shares["q"] = "racks.0 = { processors = 1 }"
    with Hosts(shares, home="p") as rack:
        client, key = rack["p"], rack.path("old.key")
        revoke = "credentials", "--tenant", "k", "--revoke"
        until("the rack to serve", lambda: client.settled(3) and client.serving())
        client("credentials", "--tenant", "k", "--out", key)
        if os.environ.get("PART") == "processor":
            if not CONTROL:
                rack.cut(["q"], list(HOMES.values()))
            first = client.attempt(*revoke)
            rack.heal()
            until("a revocation to be confirmed", lambda: not client.attempt(*revoke).returncode)
            is_named = first.returncode == 1 and "q-r0-proc0" in first.stderr
            return not CONTROL and not is_named, f"`--revoke` exited with {first.returncode}: {first.stderr.strip()}"
        client("region", "create", "plans", "--size", MIB, "--tenant", "k")
        leader = until("a leader", client.leader)
        host = next(host for name, host in HOMES.items() if name != leader)
        until("the replicas to agree", lambda: len({it["applied"] for it in client.replicas().values()}) == 1)
        if not CONTROL:
            rack.cut([host], [it for it in shares if it != host])
        until("the revocation", lambda: not client.attempt(*revoke).returncode)
        done = rack[host].attempt("status", "--json", env=os.environ | {"FATEWIRE_CREDENTIALS": key})
        return "plans" in done.stdout, f"the revoked key got: {done.stdout[:300]} {done.stderr.strip()}"


main(test)
