#!/usr/bin/python3
# id: steward-3
"""A topology's only host is named `localhost`, and has a `data_dir`. The operator starts a copy of its folder, and stops it.

The copy separates itself from its original by removing its services, but does so in the original's `data_dir`. So the
original has lost them for good. CONTROL=1 gives the host another name.
"""

from harness import CONTROL, own_network, verdict
from regressions.operator.area import ROOT, Cluster, sh, wait

own_network()
host, file = "a" if CONTROL else "localhost", ROOT / "topology.toml"
file.write_text(f"""pipelines = 1
[hosts.{host}]
address = "127.0.0.1"
data_dir = "{ROOT}/disks"
controllers = ["ctl0", "ctl1", "ctl2"]
racks.0 = {{ switches = 2, processors = 1, memory = 2 }}
""")
original, copy = Cluster("original"), Cluster("copy")
original("credentials", "--topology", file)
original.up("--topology", file, "--host", host)
(ROOT / "spec.toml").write_text("version = 1\n[class.service]\nrestart = true\n")
original("fate", "apply", ROOT / "spec.toml")
original("run", "--detach", "--name", "web", "--fate", "service", "--local", "16MiB", "--", "sleep", 1000)
original("down")
sh("cp", "-a", original.dir, copy.dir)
copy.show("up", "--detach")
copy("down")
original.up("--topology", file, "--host", host)
runs = wait(lambda: any(it["name"] == "web" and it["state"] == "running" for it in original.status()["tasks"]), 10)
verdict(not runs, f"the original's service {'runs' if runs else 'is gone'}")
