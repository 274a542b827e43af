#!/usr/bin/python3
# id: admin-5
"""A rack lies on three hosts, as in packaging/topology.toml. `down` runs on one after another, as for a backup.

If no switch is left by the third host's turn, its program cannot save, and its mount cannot write what it has cached.
A `down` that fails is repeated at the end, and after `up` the volume must have both files.
CONTROL=1 begins with the host that has the tasks.
"""


from harness import CONTROL, need, own_mounts, own_network, verdict
from regressions.operator.area import ROOT, Hosts, wait

own_mounts()
own_network()
share = "processors = 1, memory = 1, storage = 1"
hosts = Hosts(
    {"a": f"switches = 1, {share}", "b": f"switches = 1, {share}", "c": share}, {"a": "ctl0", "b": "ctl1", "c": "ctl2"}
)
hosts.up()
c, data = hosts["c"], ROOT / "data"
need(c.healthy(), "the rack is not healthy")
c("volume", "create", "data", "--size", "64MiB"), c("volume", "mount", "data", data)
script = f"trap 'echo saved > {data}/saved && sync {data}/saved; exit' TERM; : > {data}/ready; sleep 1000 & wait"
c("run", "--detach", "--local", "16MiB", "--on", "c-r0-proc0", "--", "sh", "-c", script)
need(wait((data / "ready").exists), "the program did not start")
(data / "cached").write_text("written before the first down")

refused = [h for h in ("cab" if CONTROL else "abc") if hosts[h].show("down", "--timeout", "20s").returncode != 0]
for host in refused:
    hosts[host]("down")
need(not any(hosts[host].pids() for host in "abc"), "parts still run")
hosts.up()
need(c.healthy(), "the rack did not come back")
c("volume", "mount", "data", data)
lost = [name for name in ("saved", "cached") if not (data / name).exists()]
verdict(lost, f"the volume lacks {lost}" if lost else "the volume has both files")
