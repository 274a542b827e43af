#!/usr/bin/python3
# id: trace-17
"""A wrapper takes a POSIX lock on a mount's file and executes `run --map`. Another process gets that lock while the program
runs. The task must also still see a later mount, for which `run` has a lock of its own. With CONTROL=1 the file is not on a
mount."""

import fcntl
import os
import subprocess
import sys

sys.dont_write_bytecode = True
from harness import CONTROL, FATEWIRE, sh
from regressions.clients.area import main_with_rack

PATH = "lock" if CONTROL else "m/lock"
WRAPPER = "import fcntl, os, sys; fcntl.lockf(9, fcntl.LOCK_EX); os.execvp(sys.argv[1], sys.argv[1:])"


def is_free():
    with open(PATH, "a") as file:
        try:
            fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return False
    return True


def body(rack):
    sh("mount", "--make-rprivate", "/")  # Within this script's own namespace.
    rack.up()
    for name in "data", "later":
        rack.fw("volume", "create", name, "--size", "32MiB")
    rack.fw("region", "create", "board", "--size", "1MiB")
    rack.mount("data", "m", "m")
    wrapper = "sh", "-c", f'exec "$@" 9>{PATH}', "sh", sys.executable, "-c", WRAPPER
    run = FATEWIRE, "run", "--local", "32MiB", "--map", "board:board", "--"
    program = "sh", "-ec", "echo; read go; echo result >n/result"
    job = subprocess.Popen([*wrapper, *run, *program], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    job.stdout.readline()
    rack.mount("later", "n", "n")
    was_free = is_free()
    job.communicate(b"go\n")
    found = os.path.exists("n/result")
    return (
        job.returncode != 0 or was_free or not found or not is_free(),
        f"the job gave {job.returncode}; its lock was free meanwhile: {was_free}; it saw the later mount: {found}",
    )


main_with_rack(body)
