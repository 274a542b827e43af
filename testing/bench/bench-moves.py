#!/usr/bin/env python3
"""Measures the pause of a server that moves between two hosts under checked load, beside that of CRIU alone.

The hosts are network namespaces, and CRIU alone keeps its images in memory. The gap is the client's longest wait from the start of the
command to a second after its end. It needs root, and runs the binary that FATEWIRE names.
"""

import argparse
import contextlib
import ctypes
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness.namespaces import inside
from moves.client import Client
from moves.hosts import NAME, MovingRack
from moves.servers import SERVERS, Server, use_criu

PR_SET_CHILD_SUBREAPER = 36


def measure(what: str, client: Client, moves: int, move: Callable[[int], object]) -> bool:
    """Returns whether every answer was right."""
    gaps, said, seconds = [], [], []
    for number in range(moves):
        time.sleep(1)
        client.gap, began = 0, time.monotonic()
        said.append(move(number))
        seconds.append(round(time.monotonic() - began, 1))
        client.await_answer()
        time.sleep(1)
        gaps.append(round(client.gap * 1000))
    client.check_all()
    pauses = f", pauses {said} ms" if all(said) else ""
    print(f"{what}: gaps {gaps} ms{pauses}, commands {seconds} s, {client.cold} cold, wrong: {client.wrong[:3]}", flush=True)
    return not client.wrong and not client.cold


def with_criu_alone(rack: MovingRack, server: Server, what: str, moves: int) -> bool:
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1)
    quiet = subprocess.DEVNULL
    argv = inside("p", *server.command(rack.root))
    pid = subprocess.Popen(argv, stdin=quiet, stdout=quiet, stderr=quiet, cwd=rack.root, start_new_session=True).pid

    def reap() -> None:
        with contextlib.suppress(ChildProcessError):
            while True:
                os.waitpid(-pid, 0)

    def move(number: int) -> None:
        with tempfile.TemporaryDirectory(dir="/dev/shm") as images:
            options = "--images-dir", images, "--tcp-close", "--file-locks", "--manage-cgroups=ignore", "--log-file=log"
            subprocess.run(inside("pq"[number % 2], use_criu(), "dump", *options, "--skip-in-flight", f"--tree={pid}"), check=True)
            reap()
            subprocess.run(inside("qp"[number % 2], use_criu(), "restore", *options, "--restore-detached"), check=True)

    try:
        with contextlib.closing(Client(server, [rack.address[it] for it in "pq"], "v")) as client:
            return measure(f"{what}, CRIU alone", client, moves, move)
    finally:
        os.killpg(pid, signal.SIGKILL)
        reap()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("servers", nargs="*", default=["redis"], help=", ".join(SERVERS))
    parser.add_argument("--mib", type=int, default=2048, help="the size of the values, of which a quarter may be local")
    parser.add_argument("--value-bytes", type=int, default=4000, help="a multiple of 500")
    parser.add_argument("--moves", type=int, default=5)
    parser.add_argument("--alone", type=int, default=3, help="the number of moves by CRIU alone")
    args = parser.parse_args()

    results = []
    with MovingRack(pipelines=2) as rack:
        for name in args.servers:
            shape, what = ((args.mib << 20) // args.value_bytes, args.value_bytes), f"{name} with {args.mib} MiB"
            with rack.serving(SERVERS[name](*shape), f"{args.mib // 4}MiB") as client:
                results.append(measure(what, client, args.moves, lambda _: rack.json("move", NAME, timeout=600)["pause_ms"]))
            if args.alone:
                results.append(with_criu_alone(rack, SERVERS[name](*shape), what, args.alone))
    return not all(results)


if __name__ == "__main__":
    sys.exit(main())
