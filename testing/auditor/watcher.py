"""Records the time at which idle connections close, in a dedicated process.

The kernel does not timestamp the end of a stream, so the time is read after `poll` reports it, and is never too early.
The process runs at real-time priority to keep it from being much too late.
"""

import os
import select
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path


def has_ended(connection: socket.socket) -> bool:
    try:
        return not connection.recv(1, socket.MSG_DONTWAIT)
    except BlockingIOError:
        return False
    except ConnectionError:
        return True


def core_waits(connection: socket.socket) -> dict[Path, int]:
    """The nanoseconds for which each thread of the process at the other end has waited for a core so far."""
    peer = int.from_bytes(connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 4), sys.byteorder)
    waits = {}
    with suppress(OSError):
        for thread in Path(f"/proc/{peer}/task").iterdir():
            with suppress(OSError, IndexError):
                waits[thread] = int((thread / "schedstat").read_text().split()[1])
    return waits


def main() -> None:
    """Prints each descriptor that its arguments name, with the time at which it ended, until stdin closes.

    The third number is the longest that one thread of its peer has waited for cores since the watch began.
    """
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(2))
    connections = {number: socket.socket(fileno=number) for number in map(int, sys.argv[1:])}
    poller = select.poll()
    for number in [sys.stdin.fileno(), *connections]:
        poller.register(number, select.POLLIN)
    before = {number: core_waits(connection) for number, connection in connections.items()}
    print("ready", flush=True)
    while True:
        readable = [number for number, _ in poller.poll()]
        ended = {it: time.time_ns() for it in readable if it in connections and has_ended(connections[it])}
        for number, at in ended.items():
            waits = [wait - before[number].get(thread, 0) for thread, wait in core_waits(connections[number]).items()]
            print(number, at, max(waits, default=0), flush=True)
            poller.unregister(number)
        if sys.stdin.fileno() in readable:
            return


@contextmanager
def watching(connections: dict[str, socket.socket], waits: dict[str, int] | None = None) -> Iterator[dict[str, int]]:
    """Yields a dict of the time at which each connection closed. It fills as they close, and is final after the block.

    `waits` fills likewise, with the nanoseconds for which each connection's server waited for a core.
    """
    names, ended = {each.fileno(): name for name, each in connections.items()}, dict[str, int]()
    command = [sys.executable, "-I", __file__, *map(str, names)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, pass_fds=list(names)) as watcher:
        orders, lines = watcher.stdin, watcher.stdout
        if orders is None or lines is None or lines.readline() != b"ready\n":
            raise RuntimeError("the watcher did not start; it needs root, for real-time priority")

        def collect() -> None:
            for number, at, waited in map(bytes.split, lines):
                if waits is not None:
                    waits[names[int(number)]] = int(waited)
                ended[names[int(number)]] = int(at)

        collector = threading.Thread(target=collect)
        collector.start()
        try:
            yield ended
        finally:
            orders.close()
            collector.join()


if __name__ == "__main__":
    main()
