#!/usr/bin/python3
# id: clients-4
"""Under `run --map` as root, the kernel takes the file for empty until somebody calls stat on it.

So an append overwrites the start of the volume in place of failing with ENOSPC, an aligned AIO read returns 0 bytes,
and a private mmap gives SIGBUS. The task's own mmap is refused, so that one comes from outside. CONTROL=1 calls stat first."""

import subprocess
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness import CONTROL, FATEWIRE, HERE, SetUpFailed, say, sh
from regressions.clients.area import main_with_rack


def body(rack):
    sh("cc", "-o", "probe", f"{HERE}/mapped_size.c")
    rack.up()
    rack.fw("volume", "create", "data", "--size", "1MiB")
    run = lambda *argv: rack.fw("run", "--local", "32MiB", "--map", "data:file", "--", *argv, check=False)

    def outside(*argv):
        idle = FATEWIRE, "run", "--local", "32MiB", "--map", "data:file", "--", "sh", "-c", "echo; read go"
        with subprocess.Popen(idle, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as task:
            task.stdout.readline()
            return sh(*argv, cwd=f"/proc/{task.pid}/cwd", check=False)

    Path("image").write_text("kept" * 4096)
    faults, first = [], ["stat"] if CONTROL else []
    for way, right in [("aio", "4096"), ("mmap", "kept"), ("append", "ENOSPC"), ("shell", "")]:
        if run("dd", "if=image", "of=file", "conv=notrunc,fsync").returncode:
            raise SetUpFailed("cannot fill the volume")
        done = (
            run("sh", "-c", "test -s file; " * CONTROL + "echo appended >> file")
            if way == "shell"
            else (outside if way == "mmap" else run)(rack.path("probe"), way, *first)
        )
        start = run("head", "-c", "12", "file").stdout
        say(
            f"{way}: status {done.returncode}, answer {done.stdout.strip()!r}, expected {right!r}; the volume starts with {start!r}"
        )
        if start != "kept" * 3:
            faults.append(f"{way} overwrote flushed data")
        elif done.stdout.strip() != right:
            faults.append(f"{way} gave {done.stdout.strip() or done.returncode}")
    return bool(faults), "; ".join(faults) or "the file had its size from the start"


main_with_rack(body)
