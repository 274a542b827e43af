#!/usr/bin/python3
# both ways: a mount finds a traced opener's pager in /proc, and asks the gate for an untraced one's
"""A task must fail with a mount, whichever of its threads has opened a file there: an orphan, one whose first thread has
exited, or one that strace has. A task that has opened none must go on."""

import os
import subprocess
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness import FATEWIRE, SetUpFailed, wait
from regressions.clients.area import main_with_rack

OPENER = """
import ctypes, os, sys, threading, time
def await_status(holds):
    while not holds(open(f"/proc/{os.getpid()}/status").read()):
        time.sleep(0.01)
def use():
    if how == "survivor":
        await_status(lambda status: "zombie" in status)
    os.open("/dev/null" if how == "bystander" else "m/file", os.O_RDONLY)
    print(flush=True)
    time.sleep(1000)
how = sys.argv[1]
if how == "orphan":
    if os.fork():
        time.sleep(1000)
    parent = os.getpid()
    if os.fork():
        os._exit(0)
    await_status(lambda _: os.getppid() != parent)
elif how == "debugged":
    print(os.getpid(), flush=True)
    sys.stdin.readline()
elif how == "survivor":
    threading.Thread(target=use).start()
    ctypes.CDLL(None).syscall(60, 0)
use()
"""


def start(how):
    command = [FATEWIRE, "run", "--local", "256MiB", "--name", how, "--", sys.executable, "-c", OPENER, how]
    job = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    if how == "debugged":
        job.strace = subprocess.Popen(["strace", "-p", job.stdout.readline().strip()], stderr=subprocess.PIPE)
        if b"attached" not in job.strace.stderr.readline():
            raise SetUpFailed("strace did not attach")
        job.stdin.close()
    if job.stdout.readline() != "\n":
        raise SetUpFailed(f"the {how} did not open its file")
    return job


def body(rack):
    rack.up()
    rack.fw("volume", "create", "data", "--size", "32MiB")
    rack.mount("data", "m", "m")
    Path("m/file").write_text("word")
    bystander = start("bystander")
    jobs = {how: start(how) for how in ["orphan", "survivor"] + ["debugged"] * (os.environ.get("FATEWIRE_GATE") == "on")}
    os.kill(rack.task("m")["pid"], 9)
    wait(lambda: all(job.poll() for job in jobs.values()), 30)
    statuses = {how: job.poll() for how, job in jobs.items()}
    is_wrong = set(statuses.values()) != {123} or bystander.poll() is not None
    return is_wrong, f"the openers have the statuses {statuses}, and the bystander {bystander.poll()}"


main_with_rack(body)
