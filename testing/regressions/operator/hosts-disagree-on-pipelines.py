#!/usr/bin/python3
# id: operator-10
"""One controller host is first started from a topology file with another `pipelines` than the others', and is accepted.

Its replica computes other placements from the same log. Once it leads, `status` puts volumes on blades that never had
them, and reads fail. CONTROL=1 gives every host the same file. It holds if that host is refused, or if nothing changes.
"""

import threading
import time

from harness import CONTROL, need, own_network, verdict
from regressions.operator.area import Hosts, wait

own_network()
hosts = Hosts(
    {
        "a": "switches = 1, memory = 1, storage = 2, processors = 1",
        "b": "switches = 1, memory = 1, storage = 2",
        "c": "",
    },
    {"a": "ctl0", "b": "ctl1", "c": "ctl2"},
    head="pipelines = 3",
)
a, good, names = hosts["a"], hosts.file.read_text(), [f"v{n}" for n in range(4)]
starts = [hosts.start("a"), hosts.start("b")]
time.sleep(1)
hosts.file.write_text(good if CONTROL else good.replace(hosts.head, "pipelines = 2"))
starts.append(hosts.start("c"))
if [child.wait(60) for child in starts] != [0, 0, 0] or not a.healthy(20):
    need(not CONTROL, "a healthy rack")
    verdict(False, "the host with the other file did not join")
for name in names:
    a("volume", "create", name, "--size", "16MiB"), a.fill(name, name)
a.show("volume", "list")
where = lambda: {it["name"]: (it["state"], sorted(it["blades"])) for it in a.status()["volumes"]}
before = where()
a("drain", "ctl0"), a("drain", "ctl1")  # so that ctl2 leads, as any election might have it
for host in hosts.values():
    host("down")
for child in [host.spawn("up", "--detach") for host in hosts.values()]:
    child.wait(60)
time.sleep(3)
print(a("status").split("\n")[0])
a.show("volume", "list")
after = where()
got = dict.fromkeys(names, "no answer in 40 s")
readers = [threading.Thread(target=lambda name=name: got.update({name: a.reads(name)}), daemon=True) for name in names]
[it.start() for it in readers], wait(lambda: not any(it.is_alive() for it in readers), 40)
got = dict(got)
changed = {name: after.get(name) for name in names if after.get(name) != before[name]}
verdict(
    changed or any(got[name] != {name: 256} for name in names),
    f"with no fault and no move, status changed to {changed}; the volumes read {dict(sorted(got.items()))}",
)
