"""When several hundred clients connect to an export over TCP at once, some of them wait for ever for its greeting.

Promise (docs/nbd.md): "An export takes 1,024 connections". Nothing waits without saying why (docs/promises.md, promise 10).

`fio --ioengine=nbd --numjobs=500` hangs in this way, as would clients that all reconnect after a restart. Here 800 sockets connect, as any
NBD client does, and wait for the server to speak first.

Cause (read, and borne out by the kernel's `ListenOverflows` and by each hung socket having no peer): crates/fatewire/src/export.rs:74 uses
`TcpListener::bind`, whose backlog is 128, and the thread that accepts also starts a worker for each of the first 64 connections. Beyond
the backlog the kernel answers with a SYN cookie, and then drops the client's ACK. The client is connected, and the export knows nothing of it.

CONTROL=1 makes the same connections one after another."""
# id: client-3 at 27a980e6
# expected to fail: Clients that connect together over TCP hang with no greeting and no error.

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
