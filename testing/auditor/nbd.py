"""A minimal NBD client: fixed newstyle, simple replies, one request or one batch at a time."""

import contextlib
import socket
import struct
import threading
from urllib.parse import parse_qs, unquote, urlsplit

PAGE = 4096
READ, WRITE, FLUSH, TRIM = 0, 1, 3, 4
PATIENCE = 45  # Seconds. Longer than the 30 after which the rack promises an error.


class Refused(Exception):
    """The server answered with an error."""


class Disk:
    """One connection. It raises `Refused`, or `ConnectionError` once closed, or `TimeoutError`."""

    def __init__(self, uri: str) -> None:
        parts = urlsplit(uri)
        self.socket = socket.socket(socket.AF_INET if parts.port else socket.AF_UNIX)
        self.socket.settimeout(PATIENCE)
        address = (parts.hostname, parts.port) if parts.port else parse_qs(parts.query)["socket"][0]
        if self.socket.connect_ex(address) or self._take(18)[:16] != b"NBDMAGICIHAVEOPT":
            raise ConnectionError(f"no NBD server at {uri}")
        name = unquote(parts.path[1:]).encode()
        self.socket.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(name)) + name)
        self._take(10)

    def _take(self, length: int) -> bytes:
        data = bytearray()
        while len(data) < length:
            more = self.socket.recv(length - len(data))
            if not more:
                raise ConnectionError("closed")
            data += more
        return bytes(data)

    def _ask(self, command: int, page: int, length: int, data: bytes = b"", skip: int = 0) -> None:
        self.socket.sendall(struct.pack(">IHHQQI", 0x25609513, 0, command, 0, page * PAGE + skip, length) + data)
        _, error, _ = struct.unpack(">IIQ", self._take(16))
        if error:
            raise Refused(error)

    def at_once(self, commands: list[tuple[int, int, bytes]]) -> list[bytes]:
        """Sends all the commands without waiting for answers, and returns the data that each one read.

        A command is an offset, a length, and the data to write, which is empty for a read.
        """

        def send() -> None:
            with contextlib.suppress(OSError):  # The reader below fails if answers are missing.
                for cookie, (offset, length, data) in enumerate(commands):
                    head = struct.pack(">IHHQQI", 0x25609513, 0, WRITE if data else READ, cookie, offset, length)
                    self.socket.sendall(head + data)

        threading.Thread(target=send, daemon=True).start()
        answers = {}
        for _ in commands:
            _, error, cookie = struct.unpack(">IIQ", self._take(16))
            if error:
                raise Refused(error)
            _, length, data = commands[cookie]
            answers[cookie] = b"" if data else self._take(length)
        return [answers[cookie] for cookie in range(len(commands))]

    def read(self, page: int, pages: int = 1) -> bytes:
        self._ask(READ, page, pages * PAGE)
        return self._take(pages * PAGE)

    def write(self, page: int, data: bytes, skip: int = 0) -> None:
        self._ask(WRITE, page, len(data), data, skip)

    def trim(self, page: int) -> None:
        self._ask(TRIM, page, PAGE)

    def flush(self) -> None:
        self._ask(FLUSH, 0, 0)

    def try_read(self, page: int) -> bytes | None:
        """Returns the page, or None if the server answers with an error or closes the connection."""
        try:
            return self.read(page)
        except (Refused, ConnectionError):
            return None

    def __del__(self) -> None:
        self.socket.close()
