#!/usr/bin/python3
# id: tools-17b
"""Three hosts run `controller replace` at once. One that has stopped its replica and then refuses must not return before
that replica is back, or the next command may find no controller at all.

The replicas are slow to start: a preloaded library delays `listen` by half a second.
A race: it tries until a command has refused in that way, or 15 times.
CONTROL=1 goes host by host.
"""

import json
import os
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, need, own_network, verdict
from regressions.operator.area import ROOT, Hosts, sh

own_network()
share = "switches = 1, storage = 1"
hosts = Hosts({"a": share, "b": share, "c": "processors = 1"}, {"a": "ctl0", "b": "ctl1", "c": "ctl2"})
hosts.up()
(ROOT / "slow.c").write_text("""
#include <sys/syscall.h>
#include <unistd.h>
int listen(int socket, int backlog) { return usleep(500000), syscall(SYS_listen, socket, backlog); }
""")
sh("cc", "-shared", "-fPIC", "-o", ROOT / "slow.so", ROOT / "slow.c")
slow = {**os.environ, "LD_PRELOAD": str(ROOT / "slow.so")}


def replace(host):
    """Returns None unless the command refused after the stop. Then it returns why the replica does not answer, or ""."""
    name = hosts.replicas[host]
    if "keeps its log" not in hosts[host].attempt("controller", "replace", name, env=slow).stderr:
        return None
    status = hosts[host].attempt("status", "--json")
    if status.returncode:
        return status.stderr.strip()
    state = next(it["state"] for it in json.loads(status.stdout)["parts"] if it["name"] == name)
    return f"{name} is dead" if state == "dead" else ""


refusals = []
for _ in range(15):
    need(hosts["c"].healthy(), "not healthy")
    with ThreadPoolExecutor(1 if CONTROL else 3) as pool:
        refusals += [it for it in pool.map(replace, hosts.replicas) if it is not None]
    if refusals:
        break
verdict(any(refusals), f"after {len(refusals)} refusals: {[it for it in refusals if it]}")
