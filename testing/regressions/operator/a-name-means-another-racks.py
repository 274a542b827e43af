#!/usr/bin/python3
# id: tools-6
# variants: MODE=unit
"""Each of two hosts has a rack. A command without `--rack` is said to act on "this host's first". If that rack lacks the name, it acts on the other's.

Default: host b runs the usual `volume delete scratch; volume create scratch`, and host a's volume is gone.
MODE=unit: the commands of packaging/systemd/fatewire-export@.service. b's export ends, and its ExecStop stops a's.
CONTROL=1 gives host a's volume another name.
"""

import os
from pathlib import Path

from harness import CONTROL, MODE, need, own_network, verdict
from regressions.operator.area import Cluster, Hosts

own_network()
hosts = Hosts({"a": "switches = 2, processors = 1, storage = 2"}, {"a": "ctl0"})
a, b = hosts["a"], hosts.setdefault("b", Cluster("b"))
with open(hosts.file, "a") as file:
    file.write('\n[hosts.b]\naddress = "127.0.1.2"\nracks.1 = { switches = 2, processors = 1, storage = 2 }\n')
a("credentials", "--topology", hosts.file)
hosts.up()
mine = "other" if CONTROL else "scratch"
a("volume", "create", mine, "--size", "1MiB"), a.fill(mine, "a's")
if MODE != "unit":
    b.show("volume", "delete", "scratch"), b.show("volume", "create", "scratch", "--size", "1MiB")
    verdict((got := a.reads(mine)) != {"a's": 256}, f"host a's volume holds {got}")

unit = Path(os.environ["FATEWIRE_SRC"], "packaging/systemd/fatewire-export@.service").read_text()


def line(key, host, name):
    text = next(it for it in unit.splitlines() if it.startswith(key + "="))
    return host.show(
        *text.replace("/run/fatewire-export-%i/", f"{host.dir}-")
        .replace("%i", name)
        .replace("%H", host.dir.name)
        .split()[1:]
    )


b("volume", "create", "scratch", "--size", "1MiB")
need(
    line("ExecStart", a, mine).returncode == 0 and line("ExecStart", b, "scratch").returncode == 0,
    "the exports did not start",
)
b("restart", "b-r1-proc0", "--end-tasks")
line("ExecStop", b, "scratch")  # systemd runs this also when the service has ended by itself
state = [
    task["state"] for task in a.status()["tasks"] if task["rack"] == 0 and task["name"].startswith(f"export-{mine}")
]
verdict(state != ["running"], f"after a restart in rack 1, rack 0's export is {state}")
