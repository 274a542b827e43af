"""The `keep` role of `audit-hosts.py`. It keeps exports and a program running on one host, and reports them by HTTP."""

import contextlib
import json
import random
import secrets
import socket
import subprocess
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from harness.driver import Json

from .nbd import Disk
from .probes import Probes
from .rack import AuditRack, Program
from .tenants import CAPS, build

TARGETS = {"hot": "region", "disk": "volume"}
EXPORTS = 2
PROGRAM_SECONDS = 20


def keep_export(rack: AuditRack, address: str, port: int, exports: dict[str, dict[str, str]]) -> None:
    while True:
        task = f"export-{secrets.token_hex(4)}"
        with contextlib.suppress(RuntimeError, OSError, subprocess.TimeoutExpired):
            uris = exports[task] = rack.export(task, list(TARGETS), "--listen", f"{address}:{port}")
            idle = Disk(uris["hot"])
            idle.socket.settimeout(None)
            idle.socket.recv(1)
        exports.pop(task, None)
        time.sleep(0.3)


def keep_program(rack: AuditRack, ended: dict[str, Json]) -> None:
    command = build(rack.folder)
    while True:
        program = Program(rack, f"threads-{secrets.token_hex(4)}", command=command, local=random.choice(CAPS))
        with contextlib.suppress(subprocess.TimeoutExpired):
            program.process.wait(PROGRAM_SECONDS)
        program.process.communicate()
        ended[program.name] = {
            "status": program.process.returncode,
            "said": program.err.read_text()[-400:],
            "rounds": len(program.rounds()),
            "wrong": "WRONG" in program.out.read_text(),
        }
        time.sleep(0.5)


def keep(rack: AuditRack, cluster: Path, address: str, others: list[str], port: int) -> None:
    """Serves reports on `port` until it is killed. The next ports are for the exports, and one more is for the probes.
    """
    exports: dict[str, dict[str, str]] = {}
    ended: dict[str, Json] = {}
    sock = socket.socket()
    sock.bind((address, port + 1 + EXPORTS))
    probes = Probes(rack, cluster, others, port + 1 + EXPORTS)

    class Reporter(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            _, incarnation, known = self.path.split("/")
            told = {"unix_ns": time.time_ns(), "probes": probes.tell(int(known) if incarnation == probes.incarnation else 0)}
            body = json.dumps(told | {"exports": exports.copy(), "programs": ended.copy()})
            self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\n" + body.encode())

    for index in range(EXPORTS):
        threading.Thread(target=keep_export, args=(rack, address, port + 1 + index, exports), daemon=True).start()
    threading.Thread(target=keep_program, args=(rack, ended), daemon=True).start()
    ThreadingHTTPServer((address, port), Reporter).serve_forever()
