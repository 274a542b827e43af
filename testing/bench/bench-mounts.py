#!/usr/bin/env python3
"""Runs fio on a mounted volume and on the file system that holds both its copies, in turn. Run it as root."""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness.driver import Rack

DEEP = "--direct=1 --ioengine=libaio --iodepth"
CHECKED = "--verify=crc32c --verify_interval=4k --verify_state_save=0"
JOBS = {
    "bulk writes, MiB/s": f"--rw=write --bs=1m --end_fsync=1 --do_verify=0 {CHECKED}",
    "bulk reads, MiB/s": f"--rw=read --bs=1m {DEEP}=8 {CHECKED}",
    "reads, one deep": f"--rw=randread {DEEP}=1",
    "reads, 32 deep": f"--rw=randread {DEEP}=32",
    "writes, 32 deep": f"--rw=randwrite {DEEP}=32",
    "fdatasync, one writer": "--rw=randwrite --fdatasync=1",
    "fsync, one writer": "--rw=randwrite --fsync=1",
    "fsync, 16 writers": "--rw=randwrite --fsync=1 --numjobs=16",
}


def rate(file: Path, job: str, size: str, seconds: int) -> float:
    limit = [f"--runtime={seconds}"] if "rand" in job else []
    command = ["fio", "--name=job", "--output-format=json", "--group_reporting", "--randrepeat=0", f"--size={size}"]
    text = subprocess.check_output([*command, f"--filename={file}", *limit, *job.split()], text=True)
    totals = json.loads(text[text.index("{") :])["jobs"][0]
    return float(totals["read" if "read" in job else "write"]["iops"])


def uncache(cluster: Path) -> None:
    """Drops the blades' pages from the host's cache, so that reads start from the disk on both sides."""
    for path in cluster.glob("parts/*/pages"):
        with path.open("rb") as file:
            os.fsync(file)
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/fatewire")
    parser.add_argument("--size", default="1g", help="of the file, as fio writes it")
    parser.add_argument("--seconds", type=int, default=2, help="for each random job")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        work = Path(folder)
        rack = Rack(Path(args.binary).resolve(), work / "rack")
        try:
            rack.call("up", "--detach", "--processors", "1", "--blade-size", "1TiB").check_returncode()
            rack.call("volume", "create", "bench", "--size", "16GiB").check_returncode()
            rack.call("volume", "mount", "bench", work / "mount").check_returncode()
            print(f"{'a second':24}{'host':>8}{'mount':>8}{'share':>7}")
            for name, job in JOBS.items():
                uncache(work / "rack")
                host, mount = (rate(place / "file", job, args.size, args.seconds) for place in (work, work / "mount"))
                print(f"{name:24}{host:8.0f}{mount:8.0f}{mount / host:7.2f}", flush=True)
        finally:
            rack.call("down")


if __name__ == "__main__":
    main()
