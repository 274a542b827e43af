"""Times the end of idle connections, in a process of its own that does nothing else.

A time is read after the kernel has reported the end, so it is never earlier than the truth. It is only as late as this
process is in waking, and it runs ahead of all ordinary threads to keep that short. The kernel stamps no end of stream.
"""

import os
import select
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager


def has_ended(connection: socket.socket) -> bool:
    try:
        return not connection.recv(1, socket.MSG_DONTWAIT)
    except BlockingIOError:
        return False
    except ConnectionError:
        return True


def main() -> None:
    """Prints each descriptor that its arguments name, with the time at which it ended, until stdin closes."""
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(2))
    connections = {number: socket.socket(fileno=number) for number in map(int, sys.argv[1:])}
    poller = select.poll()
    for number in [sys.stdin.fileno(), *connections]:
        poller.register(number, select.POLLIN)
    print("ready", flush=True)
    while True:
        readable = [number for number, _ in poller.poll()]
        for number in readable:
            if number in connections and has_ended(connections[number]):
                print(number, time.time_ns(), flush=True)
                poller.unregister(number)
        if sys.stdin.fileno() in readable:
            return


@contextmanager
def watching(connections: dict[str, socket.socket]) -> Iterator[dict[str, int]]:
    """Yields when each connection ended, by name. That fills as they end, and is final once the block is left."""
    names, ended = {each.fileno(): name for name, each in connections.items()}, dict[str, int]()
    command = [sys.executable, "-I", __file__, *map(str, names)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, pass_fds=list(names)) as watcher:
        orders, lines = watcher.stdin, watcher.stdout
        if orders is None or lines is None or lines.readline() != b"ready\n":
            raise RuntimeError("the watcher did not start; it needs root, for real-time priority")

        def collect() -> None:
            for number, at in map(bytes.split, lines):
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
