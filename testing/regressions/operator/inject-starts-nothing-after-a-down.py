#!/usr/bin/python3
# id: sixth-1
# variants: MODE=refused
"""After `down`, `start` brings every part back. `inject` then never undoes a `kill` with a `for`, and exits with 0.

With MODE=refused, `down` has left the parts running for another host's task. CONTROL=1 runs `up` before `inject`.
"""

from harness import CONTROL, MODE, need, own_network, verdict
from regressions.operator.area import ROOT, Hosts, wait

own_network()
hosts = Hosts({"a": "switches = 2, processors = 1, memory = 3", "b": "processors = 1"}, {"a": "ctl0"})
hosts.up()
a, b, blade = hosts["a"], hosts["b"], "a-r0-mem2"
need(a.healthy(), "the rack did not serve")
if MODE == "refused":
    b("run", "--detach", "--local", "16MiB", "--on", "b-r0-proc0", "--", "sleep", 1000)
    need("still need its other parts" in a.attempt("down").stderr, "`down` was not refused")
else:
    parts = a.pids()
    b("down"), a("down")
    a("start", *parts)
if CONTROL:
    hosts.up("a")
(ROOT / "faults.txt").write_text(f"0s kill {blade} for 1s")
before = a.pids()[blade]
a("inject", ROOT / "faults.txt")
is_back = wait(lambda: a.pids().get(blade, before) != before, 5)
verdict(not is_back, f"`inject` succeeded, and the killed blade {'runs again' if is_back else 'is still dead'}")
