#!/usr/bin/python3
# id: volumes-4
# variants: MODE=sigchld
"""Root's `run --map` exits with 125 if the program's PATH has no `test`. With MODE=sigchld the caller ignores SIGCHLD
instead, as daemons do. CONTROL=1 changes neither."""

import os
import signal
import sys

sys.dont_write_bytecode = True
from harness import CONTROL
from regressions.clients.area import main_with_rack


def body(rack):
    rack.up()
    rack.fw("volume", "create", "data", "--size", "16MiB")
    if CONTROL:
        caller = {}
    elif os.environ.get("MODE") == "sigchld":
        caller = {"preexec_fn": lambda: signal.signal(signal.SIGCHLD, signal.SIG_IGN)}
    else:
        caller = {"env": os.environ | {"PATH": "/opt/app/bin"}}
    done = rack.fw("run", "--local", "16MiB", "--map", "data:file", "--", "/bin/echo", "ran", check=False, **caller)
    return done.stdout != "ran\n", f"`run` gave {done.returncode}: {(done.stdout + done.stderr).strip()}"


main_with_rack(body)
