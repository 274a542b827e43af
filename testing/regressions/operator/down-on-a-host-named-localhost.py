#!/usr/bin/python3
# id: manage-4
"""As admin-5, with a host that is named `localhost`. Its `down` skips the check of other hosts' tasks, succeeds, and takes
the last switch from a mount that has cached writes. CONTROL=1 gives that host another name."""


from harness import CONTROL, SetUpFailed, need, own_mounts, own_network, verdict
from regressions.operator.area import ROOT, Hosts

own_mounts()
own_network()
name, data = "main" if CONTROL else "localhost", ROOT / "data"
try:
    hosts = Hosts({name: "switches = 2, memory = 2, storage = 2", "worker": "processors = 1"}, {name: "ctl0"})
except SetUpFailed as error:
    need("localhost" in str(error), error)
    verdict(False, "the name is refused")
hosts.up()
main, worker = hosts.values()
need(worker.healthy(), "the rack is not healthy")
worker("volume", "create", "data", "--size", "32MiB"), worker("volume", "mount", "data", data)
(data / "cached").write_text("written before the first down")
has_stopped = main.show("down").returncode == 0
worker.show("down", "--timeout", "2s" if has_stopped else "60s")
verdict(
    has_stopped, f"`down` on {name} {'took' if has_stopped else 'left'} the parts that the other host's mount needs"
)
