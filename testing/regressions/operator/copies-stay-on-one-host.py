#!/usr/bin/python3
# id: operator-K41
# expected to fail: Copies stay on one host while the other is full, though a move would make room.
"""An unmirrored region fills host b's memory blade, so both copies of a mirrored region go to host a. Host a has room for
the unmirrored region too, but nothing moves, and the mirrored region would not survive the loss of that host.

With CONTROL=1 host b has room. Needs root.
"""

from harness import CONTROL, need, own_network, verdict
from regressions.operator.area import Hosts, wait

own_network()
shares = {"a": "switches = 2, processors = 1, memory = 3, storage = 2", "b": "memory = 1"}
hosts = Hosts(shares, {"a": "ctl0"}, head='pipelines = 2\nblade_size = "64MiB"')
hosts.up()
c = hosts["a"]
need(c.healthy(60), "a healthy rack")
c("region", "create", "filler", "--size", "16MiB" if CONTROL else "64MiB", "--fate", "unmirrored", "--on", "b-r0-mem0")
c("region", "create", "mirrored", "--size", "16MiB")
c.fill("mirrored", "kept")
apart = wait(lambda: not c.status()["racks"][0]["colocated_groups"], 10, 0.5)
verdict(not apart, "the copies are on two hosts" if apart else f"after 10 s: {c.named('regions', 'mirrored')['cause']}")
