#!/usr/bin/python3
# variants: HOW=volume,FATEWIRE_GATE=on
# both ways: the pager guards mapped files
"""Where mounts are private, a task with a namespace of its own saves beneath a new tmpfs before the thread that fences that
folder off has run. This script holds that thread for a moment, as a busy host might. CONTROL=1 gives the task no namespace."""

import ctypes
import os
import select
import subprocess
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness import CONTROL, FATEWIRE, sh
from regressions.clients.area import main_with_rack

SEIZE, INTERRUPT, DETACH, ANY_CHILD = 0x4206, 0x4207, 17, 0x40000000


def body(rack):
    sh("mount", "--make-rprivate", "/")  # Within this script's own namespace.
    rack.up()
    kind = os.environ.get("HOW", "region")
    rack.fw(kind, "create", "board", "--size", "64MiB")
    for folder in "m", "v":
        os.mkdir(folder)
    own = [] if CONTROL else ["--map", "board:board"] if kind == "region" else ["--volume", f"board:{rack.path('v')}"]
    script = "echo; read go; mkdir m/folder & (cd m && echo saved > file); wait; echo"
    run = FATEWIRE, "run", "--local", "32MiB", *own, "--", "sh", "-c", script
    job = subprocess.Popen(run, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    job.stdout.readline()
    threads = Path(f"/proc/{job.pid}/task").iterdir()
    watchers, libc = [int(it.name) for it in threads if (it / "comm").read_text() == "mounts\n"], ctypes.CDLL(None)
    assert CONTROL or watchers
    for thread in watchers:
        assert libc.ptrace(SEIZE, thread, 0, 0) == libc.ptrace(INTERRUPT, thread, 0, 0) == 0
        os.waitpid(thread, ANY_CHILD)
    sh("mount", "-t", "tmpfs", "later", "m")
    print(file=job.stdin, flush=True)
    select.select([job.stdout], [], [], 0.5)
    for thread in watchers:
        libc.ptrace(DETACH, thread, 0, 0)
    assert job.wait(60) == 0
    sh("umount", "m")
    return bool(os.listdir("m")), f"the folder beneath has {os.listdir('m')}"


main_with_rack(body)
