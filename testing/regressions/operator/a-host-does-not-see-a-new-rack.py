#!/usr/bin/python3
# id: tools-4
"""A rack is added as docs/cluster.md says: `up` on the hosts that changed and on those with replicas.

On every other host `tenant set`, `fate apply`, `scrub` and `status` then leave that rack out, and succeed.
CONTROL=1 runs `up` on that host too.
"""

from harness import CONTROL, need, own_network, verdict
from regressions.operator.area import ROOT, Cluster, Hosts, wait

own_network()
hosts = Hosts({"a": "switches = 2, memory = 2, storage = 2", "b": "processors = 1"}, {"a": "ctl0"})
hosts.up()
a, b, c = hosts["a"], hosts["b"], Cluster("c")
hosts["c"] = c
with open(hosts.file, "a") as file:
    file.write(
        '\n[hosts.c]\naddress = "127.0.1.3"\nracks.1 = { switches = 2, processors = 1, memory = 2, storage = 2 }\n'
    )
a("credentials", "--topology", hosts.file)
hosts.up("a", "c", *(["b"] if CONTROL else []))
wrong = []
if (
    b.show("tenant", "set", "al", "--storage", "10MiB").returncode == 0
    and c.show("volume", "create", "big", "--size", "1GiB", "--tenant", "al").returncode == 0
):
    wrong.append("1 GiB was made under a quota of 10 MiB")
(ROOT / "s.toml").write_text("[class.mirrored]\nsilence = '3s'\n[class.extra]\n")
if (
    b.show("fate", "apply", ROOT / "s.toml").returncode == 0
    and c.show("region", "create", "r", "--size", "1MiB", "--fate", "extra").returncode
):
    wrong.append("rack 1 lacks the specification")
c("volume", "create", "v", "--size", "1MiB"), c.fill("v", "x")
c.kill("c-r1-disk0", "c-r1-disk1")
need(wait(lambda: c.named("volumes", "v")["state"] == "unavailable", 10), "the volume is still available")
if b.show("scrub").returncode == 0:
    wrong.append("scrub exits with 0 though a volume cannot be read")
if "rack 1" not in b("status"):
    wrong.append(f"status says only {b('status').splitlines()[0]!r}")
verdict(wrong, "; ".join(wrong) or "host b's commands cover the new rack")
