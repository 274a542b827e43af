#!/usr/bin/python3
# id: guest-1
"""A wrapper takes a POSIX lock on a file of a mounted volume and executes `run`, as `s6-setlock` does. Another process
gets that lock while the program runs.

CONTROL=1 keeps the file outside the mount."""

import fcntl
import subprocess
import sys

sys.dont_write_bytecode = True
from harness import CONTROL, FATEWIRE, SetUpFailed
from regressions.clients.area import main_with_rack

WRAPPER = """
import fcntl, os, sys
lock = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
os.set_inheritable(lock, True)
fcntl.lockf(lock, fcntl.LOCK_EX)
os.execvp(sys.argv[2], sys.argv[2:])
"""


def is_free_under(path, *prefix):
    command = [sys.executable, "-c", WRAPPER, path, *prefix, "sh", "-c", "echo; exec cat"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as job:
        if job.stdout.readline() != b"\n":
            raise SetUpFailed("the program did not start")
        with open(path, "a") as file:
            try:
                fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                return False
        return True


def body(rack):
    rack.up()
    rack.fw("volume", "create", "data", "--size", "64MiB")
    rack.mount("data", rack.path("data"), "mount")
    path = "lock" if CONTROL else "data/lock"
    if is_free_under(path):
        raise SetUpFailed("the lock is free natively")
    is_free = is_free_under(path, FATEWIRE, "run", "--local", "32MiB", "--")
    return is_free, f"the lock was {'free' if is_free else 'held'} while the program ran"


main_with_rack(body)
