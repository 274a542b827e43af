"""A client sends writes and a disconnect, and closes without waiting. The first read on its next connection must see them all.

The rack's links are slow, so that the writes are still queued when that read comes. CONTROL=1 waits for their replies."""

import socket
import struct

from harness import CONTROL, Rack, main
from harness.disks import connect

WRITES, WRITE, DISCONNECT = 2000, 1, 2


def command(kind, page, payload=b""):
    return struct.pack(">IHHQQI", 0x25609513, 0, kind, page, page * 4096, len(payload)) + payload


def test():
    with Rack("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        rack("volume", "create", "disk", "--size", "16MiB")
        (uri,) = rack.export("disk", "--socket", rack.path("nbd"))
        rack("fabric", "--latency", "10ms")
        with socket.socket(socket.AF_UNIX) as old:
            old.connect(rack.path("nbd"))
            old.recv(18, socket.MSG_WAITALL)
            old.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, 4) + b"disk")
            old.recv(10, socket.MSG_WAITALL)
            old.sendall(b"".join(command(WRITE, page, b"new") for page in range(WRITES)) + command(DISCONNECT, 0))
            if CONTROL:
                old.recv(16 * WRITES, socket.MSG_WAITALL)
        found = bytes(connect(uri).pread(3, (WRITES - 1) * 4096))
        return found != b"new", f"the later connection read {found}"


main(test)
