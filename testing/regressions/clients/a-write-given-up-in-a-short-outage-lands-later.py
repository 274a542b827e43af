"""The network drops one connection's packets for a moment. The client gives up a write, connects to the same export again, and writes
newer data. Its kernel then delivers the old write, and the hang-up only after that. CONTROL=1 has no old write."""

import os
import socket

import nbd
from harness import CONTROL, Rack, main, own_network, sh, until, wait
from harness.disks import connect


def drop(*matches):
    rules = "".join(f"{match} drop;" for match in matches)
    sh("nft", f"flush ruleset; table ip t {{ chain c {{ type filter hook input priority 0; {rules} }}; }}")


def test():
    sh("ip", "link", "set", "lo", "up", "mtu", 1500, "gso_max_segs", 1)
    with Rack("--processors", 1, "--memory", 2, "--pipelines", 1) as rack:
        rack("region", "create", "data", "--size", "1MiB")
        (uri,) = rack.export("data", "--listen", "127.0.0.1:0")
        old = connect(uri)
        link = socket.socket(fileno=os.dup(old.aio_get_fd()))
        port = link.getsockname()[1]

        def unsent():
            return sum(int(line.split()[2]) for line in sh("ss", "-Htn", f"sport = :{port}").stdout.splitlines())

        old.pwrite(b"first" * 100, 0)
        drop(f"tcp sport {port}", f"tcp dport {port}")
        data = nbd.Buffer.from_bytearray(bytearray(b"stale" * 100))
        for nth in range(0 if CONTROL else 16):
            old.aio_pwrite(data, 512 * nth)
        link.shutdown(socket.SHUT_RDWR)
        new = connect(uri)
        new.pwrite(b"newer" * 100, 0)
        drop(f"tcp sport {port} tcp flags & fin != 0")
        until("the old writes", lambda: unsent() < 1500)
        is_replaced = wait(lambda: new.pread(5, 0) != b"newer", 1)
        drop()
        return is_replaced, f"after the newer write was acknowledged, the page holds {bytes(new.pread(5, 0))}"


own_network()
main(test)
