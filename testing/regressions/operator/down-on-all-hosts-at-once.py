#!/usr/bin/python3
# id: resume-2
"""A rack lies on three hosts, as in packaging/topology.toml. `down` runs on all of them at once, as from a parallel ssh.

The two hosts with a switch each find that the rack can spare them, and stop. The third host's program, which needs
two seconds to save, then has no switch. A `down` that fails is repeated, and after `up` the volume must have both files.
CONTROL=1 runs the same commands one after another.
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
save = f"sleep 2; echo saved > {data}/saved && sync {data}/saved; exit"
script = f"trap '{save}' TERM; : > {data}/ready; sleep 1000 & wait"
c("run", "--detach", "--local", "16MiB", "--on", "c-r0-proc0", "--", "sh", "-c", script)
need(wait((data / "ready").exists), "the program did not start")
(data / "cached").write_text("written before the first down")

downs = {}
for host in "abc":
    downs[host] = hosts[host].spawn("down", "--timeout", "10s")
    if CONTROL:
        downs[host].wait(100)
for host, down in downs.items():
    print(f"down on {host}: {down.communicate(timeout=100)[0].strip()} (status {down.returncode})")
for host in [host for host, down in downs.items() if down.returncode]:
    hosts[host]("down")
need(not any(hosts[host].pids() for host in "abc"), "parts still run")
hosts.up()
need(c.healthy(), "the rack did not come back")
c("volume", "mount", "data", data)
lost = [name for name in ("saved", "cached") if not (data / name).exists()]
verdict(lost, f"the volume lacks {lost}" if lost else "the volume has both files")
