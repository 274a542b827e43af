# id: memory-5 at 0ef09670
"""A drain whose copies do not fit in the other host's memory is accepted. It fills that host, and a program there is ended.

r0-mem2 has a host of 640 MiB (a cgroup). A program of constant size pages to it. Another tenant has 640 MiB of small regions
on r0-mem0 and r0-mem1, and the operator drains r0-mem0. A refusal of the drain would be fine, and so would moves that stop
before the host is short.

CONTROL=1: no drain.
MODE=wait: no program, and one region. It only looks whether `drain` gives up, as it should after a minute (this takes 110 s).
"""

import os
import subprocess
import sys
import time

from harness import CONTROL, MIB, MODE, Rack, cgroup, main, need, say, wait
from harness.disks import connect
from small_host import confine, is_short, used_mib

PROGRAM = """
import os, sys, zlib
blocks = [bytearray(os.urandom(1 << 20)) for _ in range(256)]
sums = [zlib.crc32(it) for it in blocks]
print("ready", flush=True)
sys.stdin.readline()
print("right" if sums == [zlib.crc32(it) for it in blocks] else "wrong")
"""
PIPES = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}


def test():
    with cgroup("memory") as host, Rack("--memory", 3, "--storage", 1, "--processors", 1) as rack:
        confine(host, 640, rack, "r0-mem2")
        count, noise = 1 if MODE == "wait" else 320, os.urandom(MIB)
        names = [f"part{number}" for number in range(count)]
        for name in names:
            rack("region", "create", name, "--size", f"{640 // count}MiB", "--on", "r0-mem0,r0-mem1", "--tenant", "bob")
        for first in range(0, count, 32):
            for uri in rack.export(*names[first : first + 32], "--tenant", "bob"):
                disk = connect(uri)
                for at in range(640 // count):
                    disk.pwrite(noise, at * MIB)
        if MODE == "wait":
            if CONTROL:
                confine(host, 2048, rack)
            done = rack.attempt("drain", "r0-mem0", timeout=int(os.environ.get("PATIENCE", "105")))
            return done.returncode == 124, f"`drain` ended with {done.returncode}: {done.stdout.strip()}{done.stderr.strip()}"

        run = rack.argv("run", "--local", "128MiB", "--memory-on", "r0-mem1,r0-mem2", "--", sys.executable, "-c", PROGRAM)
        program = rack.launch(*run, **PIPES)
        need("ready\n" in program.stdout, "the program did not start")
        time.sleep(15)
        say(f"the host uses {used_mib(host)} MiB; capacity says:", rack("capacity").splitlines()[-1])
        if not CONTROL:
            done = rack.attempt("drain", "r0-mem0", "--no-wait")
            say("drain:", done.stdout.strip(), done.stderr.strip())
            # Copies that do not fit are given up, and tried again after 30 s.
            stays_short = lambda: is_short(rack) and not wait(lambda: not is_short(rack), 2)
            wait(stays_short, 0 if done.returncode else 70)
        say(f"the host uses {used_mib(host)} MiB, and the program reads its memory once more")
        said = program.communicate("\n", timeout=25)[0].strip()
        return program.returncode or "right" not in said, f"the program ended with {program.returncode}: {said.splitlines()[-1]}"


main(test)
