# id: idle-5 at 0ef09670
"""idle-4 in plain use. Redis holds 100 MiB under `--local auto`, and has no request for 25 s. It never answers the next one.
With CONTROL=1 it has a request every 200 ms meanwhile."""
import os
import resource
import shutil
import signal
import socket
import subprocess
import time

from harness import CONTROL, PagingRack, main, need, read_proc, until

resource.setrlimit(resource.RLIMIT_CORE, (0, 0))


def test():
    need(shutil.which("redis-server"), "it needs redis-server")
    with PagingRack("--processors", 1, "--memory", 2, "--storage", 0, "--pipelines", 1) as rack:

        def ask(command, seconds=20):
            with socket.socket(socket.AF_UNIX) as client:
                try:
                    client.settimeout(seconds), client.connect(rack.path("socket")), client.sendall(f"{command}\r\n".encode())
                    return client.recv(99).decode().strip()
                except OSError:
                    return None

        command = "redis-server", "--port", 0, "--unixsocket", rack.path("socket"), "--save", "", "--enable-debug-command", "yes"
        run = rack.run("auto", *command, options=["--name", "cache"], stdout=subprocess.DEVNULL)
        until("Redis", lambda: ask("PING"))
        program = os.pidfd_open(rack.task("cache")["pid"])
        need(ask("DEBUG POPULATE 100000 key 1000", 40) == "+OK", "Redis was not filled")
        for _ in range(125):
            time.sleep(0.2)
            CONTROL and need(ask("PING"), "a busy Redis did not answer")
        answer, place = ask("DBSIZE"), read_proc(run.pid, "wchan")
        health = rack("status").splitlines()[0]
        signal.pidfd_send_signal(program, signal.SIGKILL)
    return answer != ":100000", f"its answer within 20 s: {answer}; `run` is in {place}; status says {health!r}"


main(test)
