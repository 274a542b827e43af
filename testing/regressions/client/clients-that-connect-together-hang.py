"""800 clients connect to an export over TCP at once, as `fio --ioengine=nbd --numjobs=500` does. Each must get its greeting or an error.

CONTROL=1 makes the same connections one after another."""
# id: client-3 at 27a980e6

import resource
import select
import socket
import time
from pathlib import Path
from urllib.parse import urlparse

from harness import CONTROL, Rack, main, own_network, sh

CLIENTS, PATIENCE, ROUNDS = 800, 70, 5


def overflows():
    names, values = [it.split() for it in Path("/proc/net/netstat").read_text().splitlines() if it.startswith("TcpExt")]
    return int(values[names.index("ListenOverflows")])


def test():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Rack("--processors", 1, "--memory", 2, "--pipelines", 2) as rack:
        waiting, poller, ports = {}, select.poll(), []
        for nth in range(ROUNDS):
            rack("region", "create", f"data{nth}", "--size", "16MiB")
            ports.append(urlparse(rack.export(f"data{nth}", "--listen", "127.0.0.1:0")[0]).port)

        def collect(seconds):
            deadline = time.monotonic() + seconds
            while waiting and time.monotonic() < deadline:
                for descriptor, _ in poller.poll(100):
                    poller.unregister(descriptor), waiting.pop(descriptor).close()

        for port in ports:
            for _ in range(CLIENTS):
                client = socket.socket()
                client.setblocking(False), client.connect_ex(("127.0.0.1", port))
                waiting[client.fileno()] = client
                poller.register(client, select.POLLIN)
                if CONTROL:
                    collect(10)
            collect(3)
        collect(PATIENCE)
        peers = sum(len(sh("ss", "-Htn", "state", "connected", "exclude", "time-wait", f"sport = :{it}").stdout.splitlines()) for it in ports)
        return waiting, (
            f"{len(waiting)} of {CLIENTS * ROUNDS} clients had neither a greeting nor an error after {PATIENCE} s; "
            f"the exports have {peers} sockets, and their queues overflowed {overflows()} times"
        )


own_network()
main(test)
