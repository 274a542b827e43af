#!/usr/bin/python3
# id: access-4
# both ways: the pager guards mapped files
"""Threads that copy within a mapped file, by `write` from a private `mmap` of it, hang the task for good.

For 10 s, sixteen threads each write 1 MiB and a bit, unaligned, from a private mapping of the same file. CONTROL=1 uses three threads,
one fewer than the file's server has. The task's own `mmap` is refused, so they reach the file from outside."""

import glob
import subprocess
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness import CONTROL, FATEWIRE, SetUpFailed, say
from regressions.clients.area import main_with_rack

COPIER = r"""
import mmap, os, sys, threading, time
end = time.time() + 10
def copy(n):
    fd = os.open(sys.argv[2], os.O_RDWR)
    while time.time() < end:
        source = memoryview(mmap.mmap(fd, 16 << 20, mmap.MAP_PRIVATE, mmap.PROT_READ))
        os.pwrite(fd, source[(n % 7 << 21) + 100:][:(1 << 20) + 8000], (n % 7 << 21) + 300)
threads = [threading.Thread(target=copy, args=(n,)) for n in range(int(sys.argv[1]))]
[it.start() for it in threads]
[it.join() for it in threads]
"""


def body(rack):
    rack.up()
    rack.fw("volume", "create", "data", "--size", "16MiB")
    rack.fw("fabric", "--latency", "1ms")  # Only makes four such writes likelier to overlap.
    task = subprocess.Popen(
        [
            FATEWIRE,
            "run",
            "--name",
            "copier",
            "--local",
            "64MiB",
            "--map",
            "data:file",
            "--",
            "sh",
            "-c",
            "echo; exec sleep 1000",
        ],
        stdout=subprocess.PIPE,
    )
    task.stdout.readline()
    file = f"/proc/{task.pid}/root{rack.path('file')}"
    copier = subprocess.Popen([sys.executable, "-c", COPIER, "3" if CONTROL else "16", file], stderr=subprocess.PIPE)
    try:
        errors = copier.communicate(timeout=25)[1]
    except subprocess.TimeoutExpired:
        calls = [Path(it).read_text().split()[0] for it in glob.glob(f"/proc/{task.pid}/task/*/syscall")]
        row = rack.task("copier")
        say(rack.fw("status").stdout.splitlines()[0], "; the task is", row["state"], "and waits for", row["waiting"])
        task.kill()
        return True, f"no end in 25 s; {calls.count('310')} threads of `run` are blocked in process_vm_readv"
    if copier.returncode or errors:
        raise SetUpFailed(f"the copier gave {copier.returncode}: {errors}")
    return False, "the copies finished"


main_with_rack(body)
