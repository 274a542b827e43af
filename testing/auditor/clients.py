"""One interface to three kinds of task that use volumes: an export, a program with mapped files, and a library task."""

import contextlib
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.driver import wait_for

from .nbd import Disk, Refused
from .rack import AuditRack

HERE = Path(__file__).resolve().parent
MANIFEST = """
package = {{ name = "puppet", edition = "2024" }}
bin = [{{ name = "puppet", path = "{source}" }}]
dependencies.fatewire-client.path = "{checkout}/crates/client"
workspace = {{}}
"""


def build_puppet(checkout: Path) -> Path:
    """Builds the library task against a checkout's client."""
    folder = checkout / "target/audit-puppet"
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "Cargo.toml").write_text(MANIFEST.format(source=HERE / "puppet.rs", checkout=checkout))
    (folder / "Cargo.lock").write_bytes((checkout / "Cargo.lock").read_bytes())
    subprocess.run(["cargo", "build", "--quiet", "--release", "--target-dir", "target"], cwd=folder, check=True)
    return folder / "target/release/puppet"


class Client:
    """A task that makes one request at a time, on its own thread. `ask` raises `Refused` or `OSError` on failure."""

    pid: int

    def __init__(self, rack: AuditRack, name: str, volumes: list[str], home: str) -> None:
        self.rack, self.name, self.volumes, self.home = rack, name, volumes, home
        self.thread = ThreadPoolExecutor(1)

    def ask(self, verb: str, volume: str, page: int = 0, data: bytes = b"") -> bytes:
        raise NotImplementedError

    def close(self) -> bool:
        """Ends the task, and returns whether it ended cleanly."""
        raise NotImplementedError


class Export(Client):
    def __init__(self, rack: AuditRack, name: str, volumes: list[str], home: str, fate: str) -> None:
        super().__init__(rack, name, volumes, home)
        uris = rack.export(name, volumes, "--on", home, "--fate", fate)
        self.disks = {volume: Disk(uri) for volume, uri in uris.items()}
        wait_for(lambda: rack.rows("tasks")[name]["pid"], 5)
        self.pid = rack.rows("tasks")[name]["pid"]

    def ask(self, verb: str, volume: str, page: int = 0, data: bytes = b"") -> bytes:
        disk = self.disks[volume]
        if verb == "read":
            return disk.read(page)
        if verb == "write":
            disk.write(page, data)
        elif verb == "trim":
            disk.trim(page)
        else:
            disk.flush()
        return b""

    def close(self) -> bool:
        return not self.rack.call("stop", self.name).returncode


class Puppet(Client):
    """A task that takes requests on stdin: the library task `library` if that is given, or else a program under `run`.
    """

    def __init__(self, rack: AuditRack, name: str, volumes: list[str], home: str, fate: str, library: Path | None) -> None:
        super().__init__(rack, name, volumes, home)
        if library:
            line = [str(library), rack.command[2], name, home, fate, *volumes]
        else:
            maps = [f"{volume}:{rack.folder}/{volume}.file" for volume in volumes]
            line = [*rack.command, "run", "--local", "32MiB", "--name", name, "--on", home]
            line += [*(f"--map={it}" for it in maps), "--", sys.executable, "-I", str(HERE / "puppet.py"), *maps]
        with (rack.folder / f"{name}.err").open("w") as err:
            self.process = subprocess.Popen(line, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=err, text=True)
        self.pid = self.process.pid
        self.hear()

    def hear(self) -> bytes:
        assert self.process.stdout
        word, _, rest = self.process.stdout.readline().strip().partition(" ")
        if word == "error":
            raise Refused(rest)
        if word != "ok":
            raise ConnectionError(f"{self.name} has ended")
        return bytes.fromhex(rest)

    def ask(self, verb: str, volume: str, page: int = 0, data: bytes = b"") -> bytes:
        assert self.process.stdin
        print(verb, volume, page, data.hex(), file=self.process.stdin, flush=True)
        return self.hear()

    def close(self) -> bool:
        assert self.process.stdin
        with contextlib.suppress(OSError):
            self.process.stdin.close()
        return self.process.wait(90) == 0
