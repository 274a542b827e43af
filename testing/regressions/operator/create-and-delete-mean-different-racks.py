#!/usr/bin/python3
# id: admin-9
"""Host b has rack 1's storage blades and no processor blade. Rack 1 has a volume called `scratch`.

On b, `volume create scratch` succeeds, since it goes to rack 0. `volume delete scratch` then deletes rack 1's.
CONTROL=1 gives b a processor blade, so that the first command is refused.
"""

from harness import CONTROL, own_network, verdict
from regressions.operator.area import Cluster, Hosts

own_network()
hosts = Hosts({"a": "switches = 2, processors = 1, storage = 2"}, {"a": "ctl0"})
a, b = hosts["a"], Cluster("b")
hosts["b"] = b
with open(hosts.file, "a") as file:
    file.write("\nracks.1 = { switches = 2, processors = 1 }\n")
    file.write(f'[hosts.b]\naddress = "127.0.1.2"\nracks.1 = {{ storage = 2, processors = {int(CONTROL)} }}\n')
a("credentials", "--topology", hosts.file)
hosts.up()
a("volume", "create", "scratch", "--size", "1MiB", "--rack", 1)
a.fill("scratch", "flushed", 256, True, "--rack", 1)

if b.show("volume", "create", "scratch", "--size", "2MiB").returncode == 0:
    b.show("volume", "delete", "scratch")
left = [volume["rack"] for volume in a.status()["volumes"]]
verdict(1 not in left, f"the racks that have the volume are {left}")
