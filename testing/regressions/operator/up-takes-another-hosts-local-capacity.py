#!/usr/bin/python3
# id: upkeep-1
"""`down` and then the plain `up` that it advises give a host another host's `local_capacity`, so its service stays down.

CONTROL=1 gives `up` the topology again."""

from harness import CONTROL, need, own_network, verdict
from regressions.operator.area import ROOT, Hosts, wait

own_network()
share = "switches = 1, processors = 1, memory = 1"
hosts = Hosts({"a": share, "b": share}, {"a": "ctl0"})
text = hosts.file.read_text()
for host, capacity in ("a", "32MiB"), ("b", "1GiB"):
    text = text.replace(f"[hosts.{host}]", f'[hosts.{host}]\nlocal_capacity = "{capacity}"')
hosts.file.write_text(text)
hosts.up()
b, starts = hosts["b"], ROOT / "starts"
(ROOT / "spec.toml").write_text("version = 1\n[class.service]\nrestart = true\n")
b("fate", "apply", ROOT / "spec.toml")
b("run", "--detach", "--local", "256MiB", "--fate", "service", "--", "sh", "-c", f"echo >> {starts}; exec sleep 999")
need(wait(lambda: starts.exists() and starts.read_text()), "the service did not start")


def capacity():
    return b.named("parts", "b-r0-proc0")["capacity_bytes"]


before = capacity()
b("down")
if CONTROL:
    hosts.up("b")
else:
    b.up()
after = capacity()
is_back = wait(lambda: starts.read_text() != "\n", 30 if after == before else 2)
verdict(after != before or not is_back, f"the capacity went from {before} to {after}; the service is back: {is_back}")
