"""What checks from outside have found: an NBD client that can hang up while its commands are in flight."""

import os
import socket
import struct
import urllib.parse

from harness import PAGE, Patience, Rack

until = Patience(seconds=60, step=0.02).until


def started_rack():
    """A rack of the default shape."""
    rack = Rack()
    rack.timeout = 90
    rack.up()
    return rack


def page(n, v):
    return struct.pack("<QQ", n, v) * 256 if v else bytes(PAGE)


def pages(first, count, v):
    return b"".join(page(n, v) for n in range(first, first + count))


class Nbd:
    def __init__(self, uri):
        u = urllib.parse.urlparse(uri)
        name = u.path[1:].encode()
        self.s = socket.socket(socket.AF_INET if u.port else socket.AF_UNIX)
        self.s.settimeout(50)
        self.s.connect((u.hostname, u.port) if u.port else urllib.parse.parse_qs(u.query)["socket"][0])
        self.take(18)
        self.s.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(name)) + name)
        self.take(10)

    def take(self, n):
        data = b""
        while len(data) < n:
            data += (more := self.s.recv(n - len(data)))
            if not more:
                raise ConnectionError("closed")
        return data

    def ask(self, kind, first=0, count=0, data=b""):
        self.s.sendall(
            struct.pack(">IHHQQI", 0x25609513, 0, kind, count * PAGE * (kind == 0), first * PAGE, count * PAGE) + data
        )

    def answer(self):
        _, error, length = struct.unpack(">IIQ", self.take(16))
        if error:
            raise OSError(error, os.strerror(error))
        return self.take(length)

    def read(self, first, count=1):
        self.ask(0, first, count)
        return self.answer()

    def write(self, first, count, v):
        self.ask(1, first, count, pages(first, count, v))
        self.answer()

    def flush(self):
        self.ask(3)
        self.answer()
