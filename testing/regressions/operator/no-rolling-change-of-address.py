#!/usr/bin/python3
# id: tools-10
"""A replica's host gets a new address. After `up` on every host, its restarted replica never rejoins, and the others refuse to restart.

CONTROL=1 keeps the address.
"""

from harness import CONTROL, own_network, verdict
from regressions.operator.area import Hosts

own_network()
hosts = Hosts(
    {"a": "switches = 1, processors = 1", "b": "switches = 1", "c": "memory = 1"},
    {"a": "ctl0", "b": "ctl1", "c": "ctl2"},
)
hosts.up()
hosts["c"]("down")
hosts.file.write_text(hosts.file.read_text().replace("127.0.1.3", "127.0.1.3" if CONTROL else "127.0.1.9"))
hosts.up("a", "b")
hosts.start("c").wait(100)
if hosts["a"].healthy(10):
    verdict(False, "the replica has rejoined")
print(*hosts["a"]("status").splitlines()[:3])
codes = [hosts[host].show("restart", hosts.replicas[host], timeout=15).returncode for host in "ab"]
verdict(
    not hosts["a"].healthy(5),
    f"ctl2 is {hosts['a'].named('parts', 'ctl2')['state']}, and restarts of the others gave {codes}",
)
