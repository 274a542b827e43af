# id: upgrade-6 at 0ef09670
"""`capacity` and `what-if` must warn of a host whose copies would fit in no other host's memory.

Three hosts have one memory blade each. A region with 400 MiB of data lies on a and b. Only c could take a copy, and a
cgroup gives c 300 MiB. The script asks, and then kills a's blade to see what happens. CONTROL=1 gives c 2 GiB."""

import os

from harness import CONTROL, MIB, need, own_network, say, verdict
from regressions.operator.area import Hosts, memory_cgroup, wait

own_network()
small = memory_cgroup(2048 if CONTROL else 300)
hosts = Hosts({"a": "memory = 1", "b": "switches = 2, processors = 1, memory = 1", "c": "memory = 1"}, {"b": "ctl0"})
hosts["c"].prefix = ["sh", "-c", f'echo $$ > {small}/cgroup.procs && exec "$@"', "sh"]
hosts.up()
b = hosts["b"]
need(b.healthy(), "the rack is not healthy")
b("region", "create", "r", "--size", "512MiB", "--on", "a-r0-mem0,b-r0-mem0")
disk, _ = b.open("r")
for offset in range(400):
    disk.pwrite(os.urandom(MIB), offset * MIB)


def warnings():
    return [it["warning"] for it in b.json("capacity")["shortfalls"] if it["loss"] in ("host a", "a-r0-mem0")]


warned = wait(warnings, 3)
b.show("capacity")
b.show("what-if", "a")
hosts["a"].kill_all()
rebuilt = wait(lambda: sorted(b.region("r")["blades"]) == ["b-r0-mem0", "c-r0-mem0"], 40)
say(b("status").splitlines()[0])
say(*b("events").splitlines()[-4:])
verdict(not warned and not rebuilt, f"capacity's warnings about host a: {warned}; rebuilt after its loss: {rebuilt}")
