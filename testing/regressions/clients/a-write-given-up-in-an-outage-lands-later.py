#!/usr/bin/python3
# variants: MODE=export MODE=stay
"""The network fails between an NBD client and its export. The client gives up a write, connects again, and writes newer
data. Its kernel then delivers the old write, and the hang-up a moment later.

MODE=export reconnects to another export. With MODE=stay the client waits, and its write must succeed. CONTROL=1 has
no old write."""

import os
import socket
import sys
import time

import nbd

sys.dont_write_bytecode = True
from harness import CONTROL, own_network, sh, until
from regressions.clients.area import main_with_rack

MODE = os.environ.get("MODE")


def connect(uri):
    client = nbd.NBD()
    client.connect_uri(uri)
    return client


def drop(*matches):
    rules = "".join(f"{match} drop;" for match in matches)
    sh("nft", f"flush ruleset; table ip t {{ chain c {{ type filter hook input priority 0; {rules} }}; }}")


def unsent(port):
    return sum(int(line.split()[2]) for line in sh("ss", "-Htn", f"sport = :{port}").stdout.splitlines())


def body(rack):
    sh("ip", "link", "set", "lo", "up", "mtu", 1500, "gso_max_segs", 1)
    rack.up(storage=0)
    rack.fw("region", "create", "data", "--size", "1MiB")
    (first,), (second,) = (rack.export("data", "--listen", "127.0.0.1:0") for _ in range(2))
    old = connect(first)
    link = socket.socket(fileno=os.dup(old.aio_get_fd()))
    port = link.getsockname()[1]
    old.pwrite(b"first" * 100, 0)
    drop(f"tcp sport {port}", f"tcp dport {port}")
    data = nbd.Buffer.from_bytearray(bytearray(b"stale" * 100))
    commands = [] if CONTROL else [old.aio_pwrite(data, 512 * n) for n in range(16)]
    time.sleep(4)
    if MODE == "stay":
        drop()
        until("the replies", lambda: not old.aio_in_flight() or old.poll(50) < 0, 20)
        for command in commands:
            old.aio_command_completed(command)
        return not CONTROL and old.pread(5, 0) != b"stale", "a patient client's write was answered"
    link.shutdown(socket.SHUT_RDWR)
    new = connect(second if MODE == "export" else first)
    new.pwrite(b"newer" * 100, 0)
    drop(f"tcp sport {port} tcp flags & fin != 0")
    # Only the last segment, which has the hang-up, is still held back.
    until("the old writes", lambda: unsent(port) < 1500, 20)
    time.sleep(0.1)
    drop()
    until("the hang-up", lambda: not unsent(port), 20)
    time.sleep(2.5)
    found = bytes(new.pread(5, 0))
    return found != b"newer", f"after the newer write was acknowledged, the page holds {found}"


own_network()
main_with_rack(body)
