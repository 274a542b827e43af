# id: upgrade-10 at 0ef09670
"""`down` must not stop parts that another host's tasks may need, if that host runs another release.

Host b's parts are stopped, so that no controller majority answers. A stand-in for its processor blade then answers each
handshake as protocol 3 would, and so cannot say whether it has tasks. CONTROL=1 leaves the port closed."""

import socket
import struct
import threading

from harness import CONTROL, need, own_network, verdict
from regressions.operator.area import Hosts

own_network()
blades = "switches = 1, processors = 1, memory = 1"
hosts = Hosts({"a": blades, "b": blades}, {"b": "ctl0"})
hosts.up()
a, b = hosts["a"], hosts["b"]
address = next(it["address"] for it in a.status()["parts"] if (it["host"], it["kind"]) == ("b", "processor"))
b("down", "--force")


def answer_as_protocol_3(listener):
    links = []
    while True:
        links.append(listener.accept()[0])
        links[-1].recv(1024)
        links[-1].sendall(struct.pack(">I", 2) + struct.pack("<H", 3))


if not CONTROL:
    ip, port = address.split(":")
    threading.Thread(target=answer_as_protocol_3, args=[socket.create_server((ip, int(port)))], daemon=True).start()
done = a.show("down")
need(done.returncode == 0 or "tasks on b" in done.stderr, "`down` failed for another reason")
verdict(done.returncode == 0 and not CONTROL, f"`down` gave {done.returncode}")
