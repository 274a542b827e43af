"""How each server is started, and how its values are read and written."""

import hashlib
import os
import socket
import subprocess
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import ClassVar

from harness import own_mounts, scratch_folder, sh

SOURCE = Path(__file__).resolve().parents[2]
CLASS = "[class.svc]\nrestart = true\nmovable = true\n"
PORT = 7000
# The key under which a server keeps the number of its loading.
LIFE = -1


def use_criu() -> str:
    """Gives the racks that start from now on a CRIU, and returns its path. It may start the script again.

    CRIU keeps what it has learnt of the kernel in `/run`, but only if that is in memory, as it is outside containers.
    """
    own_mounts()
    if sh("stat", "--file-system", "--format=%T", "/run").stdout != "tmpfs\n":
        sh("mount", "--types=tmpfs", "run", "/run")
    if "FATEWIRE_CRIU" not in os.environ:
        unpack = SOURCE / "testing/install/unpack-criu", SOURCE / "target/criu"
        os.environ["FATEWIRE_CRIU"] = subprocess.check_output(unpack, text=True).strip()
    return os.environ["FATEWIRE_CRIU"]


def before_restore(command: str) -> None:
    """Has the racks that start from now on run a shell command in each move, once the source is gone."""
    wrapper = scratch_folder() / "criu"
    wrapper.write_text(f'#!/bin/sh\n[ "$1" != restore ] || {{ {command}; }}\nexec {use_criu()} "$@"\n')
    wrapper.chmod(0o755)
    os.environ["FATEWIRE_CRIU"] = str(wrapper)


class Connection:
    def __init__(self, address: str, timeout: float = 10) -> None:
        self.socket = socket.create_connection((address, PORT), timeout)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.file = self.socket.makefile("rb")

    def close(self) -> None:
        self.file.close()
        self.socket.close()

    def line(self) -> bytes:
        line = self.file.readline()
        if not line.endswith(b"\r\n") or line.startswith((b"-", b"SERVER_ERROR")):
            raise ConnectionError(line)
        return line[:-2]

    def data(self, length: int) -> bytes:
        """Reads that many bytes, and the end of their line."""
        if len(data := self.file.read(length + 2)) < length + 2:
            raise ConnectionError("a value was cut off")
        return data[:-2]


@dataclass
class Server:
    keys: int
    value_bytes: int = 4000
    is_writable: ClassVar[bool] = True

    def value(self, key: int, version: int) -> bytes:
        return hashlib.shake_128(b"%d %d" % (key, version)).digest(500) * (self.value_bytes // 500)

    def command(self, folder: Path) -> list[str]:
        raise NotImplementedError

    def get(self, connection: Connection, keys: Sequence[int]) -> list[bytes | None]:
        raise NotImplementedError

    def set(self, connection: Connection, pairs: Sequence[tuple[int, bytes]]) -> None:
        raise NotImplementedError


class Redis(Server):
    def command(self, folder: Path) -> list[str]:
        return ["redis-server", "--port", str(PORT), "--save", "", "--protected-mode", "no", "--dir", str(folder)]

    @staticmethod
    def ask(connection: Connection, *commands: Sequence[object]) -> list[bytes | None]:
        """Sends commands together, and returns their answers."""
        for command in commands:
            words = [it if isinstance(it, bytes) else str(it).encode() for it in command]
            connection.socket.sendall(b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(it), it) for it in words))
        lines = (connection.line() for _ in commands)
        return [None if it == b"$-1" else connection.data(int(it[1:])) if it[:1] == b"$" else it[1:] for it in lines]

    def get(self, connection: Connection, keys: Sequence[int]) -> list[bytes | None]:
        return self.ask(connection, *(("get", key) for key in keys))

    def set(self, connection: Connection, pairs: Sequence[tuple[int, bytes]]) -> None:
        self.ask(connection, *(("set", *pair) for pair in pairs))


class Memcached(Server):
    def command(self, folder: Path) -> list[str]:
        return ["memcached", "--user=root", f"--port={PORT}", f"--memory-limit={self.keys * self.value_bytes // 500_000 + 64}"]

    def get(self, connection: Connection, keys: Sequence[int]) -> list[bytes | None]:
        def answer() -> bytes | None:
            if (line := connection.line()) == b"END":
                return None
            return (connection.data(int(line.split()[3])), connection.line())[0]

        connection.socket.sendall(b"".join(b"get %d\r\n" % key for key in keys))
        return [answer() for _ in keys]

    def set(self, connection: Connection, pairs: Sequence[tuple[int, bytes]]) -> None:
        connection.socket.sendall(b"".join(b"set %d 0 0 %d\r\n%s\r\n" % (key, len(it), it) for key, it in pairs))
        for _ in pairs:
            connection.line()


class Jvm(Memcached):
    def command(self, folder: Path) -> list[str]:
        subprocess.run(["javac", "-d", folder, Path(__file__).with_name("Store.java")], check=True)
        heap = f"-Xmx{self.keys * self.value_bytes // 700_000 + 64}m"
        return ["java", heap, "-XX:-UsePerfData", "-cp", str(folder), "Store", str(PORT)]


class Nginx(Server):
    """Its two workers answer from a map, which cannot be written. Its count of connections shows a fresh start."""

    is_writable = False
    life: bytes | None = None
    connections = 0

    def value(self, key: int, version: int) -> bytes:
        return super().value(key, 0)[: min(self.value_bytes, 4000) // 2].hex().encode()

    def command(self, folder: Path) -> list[str]:
        values = "".join(f"k{key} {self.value(key, 0).decode()};\n" for key in range(self.keys))
        (folder / "nginx.conf").write_text(f"""daemon off; user root; worker_processes 2; pid {folder}/nginx.pid; events {{}}
            http {{
                access_log off; keepalive_requests 1000000000; map_hash_max_size {4 * self.keys}; map_hash_bucket_size 256;
                map $args $value {{ {values} }}
                server {{ listen {PORT}; return 200 "\\r\\n=$connection $value\\r\\n"; }}
            }}""")
        return ["nginx", "-e", "stderr", "-c", str(folder / "nginx.conf")]

    def get(self, connection: Connection, keys: Sequence[int]) -> list[bytes | None]:
        def answer(key: int) -> bytes | None:
            count, _, value = next(it for it in iter(connection.line, None) if it[:1] == b"=")[1:].partition(b" ")
            if int(count) < self.connections:
                self.life = None
            self.connections = int(count)
            return self.life if key == LIFE else value

        connection.socket.sendall(b"".join(b"GET /?k%d HTTP/1.1\r\nHost: x\r\n\r\n" % key for key in keys))
        return [answer(key) for key in keys]

    def set(self, connection: Connection, pairs: Sequence[tuple[int, bytes]]) -> None:
        self.life = dict(pairs).get(LIFE, self.life)


SERVERS: dict[str, type[Server]] = {"redis": Redis, "memcached": Memcached, "jvm": Jvm, "nginx": Nginx}
