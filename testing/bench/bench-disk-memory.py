#!/usr/bin/env python3
"""Measures a second copy on disk against one in DRAM: the DRAM and the time of a program whose data does not compress, the rate of
page operations, and a rebuild after the death of the first copy's blade.

The disk is that of TMPDIR. Each case prints one line of JSON, and every answer is checked.
"""

import argparse
import json
import re
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Rack, sh, until

PROGRAM = """
import os, random, sys, time, zlib
blocks = [os.urandom(1 << 16) for _ in range(16 * int(sys.argv[1]))]
sums = [zlib.crc32(it) for it in blocks]
for _ in sys.stdin:
    began = time.monotonic()
    for at in random.choices(range(len(blocks)), k=len(blocks)):
        assert zlib.crc32(blocks[at]) == sums[at]
        if at % 2:
            blocks[at] = random.randbytes(1 << 16)
            sums[at] = zlib.crc32(blocks[at])
    print(time.monotonic() - began, flush=True)
"""


def dram_mib(*pids: int) -> float:
    """What these processes take, with their page tables and the cache of their files that have no name."""
    total = 0.0
    for folder in (Path(f"/proc/{pid}") for pid in pids):
        text = (folder / "smaps_rollup").read_text() + (folder / "status").read_text()
        total += sum(map(int, re.findall(r"(?:Pss_Anon|Pss_Shmem|VmPTE):\s+(\d+)", text))) / 1024
        for file in (it for it in (folder / "fd").iterdir() if re.search(r"/#\d+ \(deleted\)$", str(it.readlink()))):
            total += int(sh("fincore", "--bytes", "--noheadings", "--output=RES", file).stdout) / MIB
    return total


def rack_mib(rack: Rack) -> float:
    """A blade in DRAM says what it takes, since it need not have all of its memory file mapped."""
    blades = [it for it in rack.json("capacity")["blades"] if not it["is_on_disk"]]
    others = [pid for name, pid in rack.pids().items() if all(it["name"] != name for it in blades) and "switch" not in name]
    return float(sum(it["memory"]["used_bytes"] for it in blades)) / MIB + dram_mib(*others)


def start(rack: Rack, *words: object) -> subprocess.Popen[str]:
    return rack.launch(*words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)


def one_pass(program: subprocess.Popen[str]) -> float:
    assert program.stdin and program.stdout
    program.stdin.write("\n")
    return float(program.stdout.readline())


def measure(second_copy: str, mib: int) -> dict[str, float]:
    with Rack("--processors", 2, "--memory", 3, "--disk-memory", 2, "--storage", 0) as rack:
        rack.spec(f'[class.mirrored]\nsecond_copy = "{second_copy}"\n')
        native = start(rack, sys.executable, "-c", PROGRAM, mib)
        native_s, native_mib = one_pass(native), dram_mib(native.pid)
        native.communicate()

        idle = rack_mib(rack)
        program = start(rack, *rack.argv("run", "--name", "job", "--local", f"{mib // 4}MiB", "--", sys.executable, "-c", PROGRAM, mib))
        figures, task = {"slowdown": one_pass(program) / native_s}, rack.task("job")
        assert task
        for label, rest in ("dram_at_once", 0), ("dram_at_rest", 15):
            time.sleep(rest)
            figures[label] = (dram_mib(program.pid, task["pid"]) + rack_mib(rack) - idle) / native_mib

        blades = [it for it in rack.json("capacity")["blades"] if it["kind"] == "memory" and not it["is_on_disk"]]
        victim = max(blades, key=lambda it: it["placed_bytes"])
        rack.kill(victim["name"])
        times = until("the rebuild", lambda: (it := {e["event"]: e["unix_ns"] for e in rack.events()}).get("rebuilt") and it, 300)
        figures["rebuild_gib_s"] = victim["memory"]["used_bytes"] / 2**30 / ((times["rebuilt"] - times["rebuilding"]) / 1e9)
        one_pass(program)
        program.communicate()

        rack.start(victim["name"])
        report = rack.json("bench", "pages", "--uniform", "--clients", 8, "--size", f"{mib}MiB", timeout=300)
        assert report["wrong"] == report["errors"] == 0, report
        return figures | {name: report[name] for name in ("ops_per_s", "p50_us", "p99_us")}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mib", type=int, default=4096, help="the size of the program's data")
    args = parser.parse_args()
    for second_copy in "memory", "disk":
        figures = {name: round(value, 3) for name, value in measure(second_copy, args.mib).items()}
        print(json.dumps({"second_copy": second_copy} | figures), flush=True)


if __name__ == "__main__":
    main()
