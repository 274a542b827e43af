"""A key is revoked, and the leader is cut off before the followers learn of the commit. The key then gives a command.

The command must be refused. The leader's packets are late, so the cut catches its last ones. The followers' syncs are slow, so the
new leader takes the command before it has applied the revocation. CONTROL=1 leaves the cut out."""

import os

from harness import CONTROL, MIB, main, slow_disk
from regressions.controller.area import Hosts, until

BLADES = "racks.0 = { switches = 1, processors = 1, memory = 1, storage = 1 }"
SHARES = {"a": 'controllers = ["ctl0"]', "b": f'controllers = ["ctl1"]\n{BLADES}', "c": f'controllers = ["ctl2"]\n{BLADES}'}


def test():
    with Hosts(SHARES, slow=["a"], home="b") as rack:
        client, key = rack["b"], rack.path("old.key")
        until("the rack to serve", lambda: client.settled(3) and client.serving())
        while (leader := until("a leader", client.leader)) != "ctl0":
            client("drain", leader)
            until("another leader", lambda leader=leader: client.leader() != leader)
        client("credentials", "--tenant", "k", "--out", key)
        rack.started += [slow_disk(rack[host].pids()[name], 0.1) for host, name in (("b", "ctl1"), ("c", "ctl2"))]
        rack.delay.value = 0.1
        until("the revocation", lambda: not rack["a"].attempt("credentials", "--tenant", "k", "--revoke").returncode)
        if not CONTROL:
            rack.cut(["a"], ["b", "c"])
        done = client.attempt("region", "create", "x", "--size", MIB, env=os.environ | {"FATEWIRE_CREDENTIALS": key})
        status = until("a majority", lambda: not (it := client.status())["stale"] and it)
        return bool(status["regions"]), f"the revoked key got: {(done.stdout + done.stderr).strip()}"


main(test)
