#!/usr/bin/env python3
# traced only: the gate interrupts no call
"""Threads peek for eight bytes, of which four have come. An ignored signal makes the tracer resume their calls. It then
interrupts them for a debugger, and they return the four. With CONTROL=1 there is no debugger."""

import sys

from harness import CONTROL, PagingRack, SetUpFailed, finish, main

PROGRAM = """
import os, signal, socket, threading, time
def peek():
    results.append(reader.recv(8, socket.MSG_PEEK | socket.MSG_WAITALL))
def await_call(thread):
    folder = f"/proc/self/task/{thread.native_id}/"
    while not (open(folder + "syscall").read().startswith("45 ") and "State:\\tS" in open(folder + "status").read()):
        time.sleep(0.001)
server, results = socket.create_server(("127.0.0.1", 0)), []
writer, (reader, _) = socket.create_connection(server.getsockname()), server.accept()
writer.send(b"1234")
threads = [threading.Thread(target=peek) for _ in range(3)]
for thread in threads:
    thread.start(), await_call(thread)
    signal.pthread_kill(thread.ident, signal.SIGWINCH), await_call(thread)
print(os.getpid(), flush=True)
while not os.path.exists("go"):
    time.sleep(0.01)
writer.send(b"5678")
for thread in threads:
    thread.join()
print(*{result.decode() for result in results})
"""


def test():
    with PagingRack("--processors", "1", "--memory", "2", "--storage", "0") as rack:
        run = rack.run("64MiB", sys.executable, "-c", PROGRAM)
        pid = run.stdout.readline().strip()
        if not CONTROL and (debugged := rack.fw("debug", pid, "--", "-batch", check=False)).returncode:
            raise SetUpFailed(debugged.stderr)
        open(rack.path("go"), "w").close()
        status, output = finish(run, 60)
    if status != 0:
        raise SetUpFailed(output)
    return output.splitlines()[-1] != "12345678", f"the calls gave {output}"


main(test)
