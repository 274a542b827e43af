#!/usr/bin/python3
# id: operator-K33
# expected to fail: A local user who takes a stopped part's port keeps it from starting.
"""While a memory blade is down, a program of another user listens on its port. The blade cannot start again.

With CONTROL=1 that program listens on another port. Needs root.
"""

import os
import re
import socket
import subprocess

from harness import CONTROL, need, own_network, verdict
from regressions.operator.area import Hosts, wait

NOBODY, BLADE = 65534, "a-r0-mem0"
own_network()
hosts = Hosts({"a": "switches = 2, processors = 1, memory = 2, storage = 2"}, {"a": "ctl0"})
hosts.up()
c = hosts["a"]


def port():
    listeners = subprocess.run(["ss", "-Hltnp"], capture_output=True, text=True, check=True).stdout
    return re.search(rf":(\d+) .*pid={c.pids().get(BLADE)},", listeners)


def listen():
    os.seteuid(NOBODY)
    try:
        return socket.create_server(("127.0.1.1", 9000 if CONTROL else taken))
    except OSError:
        return None
    finally:
        os.seteuid(0)


taken = int(need(wait(port), "the blade's port")[1])
c.kill(BLADE)
listener = wait(listen, 5)
done = c.show("start", BLADE, "--wait", "15s")
verdict(done.returncode != 0, f"`start` gave {done.returncode}: {(done.stdout + done.stderr).strip()}")
