#!/usr/bin/env python3
"""Prints pgbench's rate with PostgreSQL running natively, and under `fatewire run` with a part of its memory local.

Run it as root. The database fits in shared_buffers, and is read into them first. A share is of the native server's
memory, which is the sum of its processes' proportional shares of anonymous and shared memory, and of their page tables.
"""

import argparse
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

NOBODY = 65534
MIB = 1 << 20
PROGRAMS = max(Path("/usr/lib/postgresql").iterdir()) / "bin"
AS_NOBODY = ["setpriv", f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups"]
BALANCED = "select (select sum(abalance) from pgbench_accounts) = (select sum(delta) from pgbench_history)"


def call(*command: object) -> str:
    return subprocess.run([str(word) for word in command], check=True, capture_output=True, text=True).stdout


def kib(path: str, label: str) -> int:
    """A figure of a file in /proc, or zero if its process has gone."""
    try:
        found = re.search(rf"^{label}:\s+(\d+)", Path(path).read_text(), re.MULTILINE)
    except OSError:
        return 0
    return int(found[1]) if found else 0


def local_mib(postmaster: int, pager: int | None) -> float:
    """What the kernel counts for the server's processes, and for its pager."""
    children = Path(f"/proc/{postmaster}/task/{postmaster}/children").read_text().split()
    total = 0
    for pid in [postmaster, *map(int, children), *([pager] if pager else [])]:
        total += sum(kib(f"/proc/{pid}/smaps_rollup", label) for label in ("Pss_Anon", "Pss_Shmem"))
        total += kib(f"/proc/{pid}/status", "VmPTE")
    return total / 1024


def measure(data: Path, prefix: list[str], options: argparse.Namespace) -> tuple[list[float], float]:
    """Starts a server, and returns its rates for reads and for TPC-B, with the most local memory that was seen."""
    settings = ["-D", data, "-k", data, "-h", "", "-F", "-B", f"{options.scale * 20}MB", "--autovacuum=off"]
    command = [str(word) for word in [*prefix, *AS_NOBODY, PROGRAMS / "postgres", *settings]]
    with subprocess.Popen(command, stderr=subprocess.DEVNULL, cwd=data) as server:
        try:
            while subprocess.run([PROGRAMS / "pg_isready", "-q"], check=False).returncode and server.poll() is None:
                time.sleep(0.05)
            if not call(PROGRAMS / "psql", "-Atc", "select to_regclass('pgbench_accounts')").strip():
                call(PROGRAMS / "pgbench", "--initialize", "--scale", options.scale, "--init-steps", "dtGvp")
                call(PROGRAMS / "psql", "-c", "create extension pg_prewarm")
            call(PROGRAMS / "psql", "-c", "select pg_prewarm('pgbench_accounts'), pg_prewarm('pgbench_accounts_pkey')")
            postmaster, most = int((data / "postmaster.pid").read_text().split()[0]), 0.0
            rates: list[float] = []
            for script in ("select-only", "tpcb-like"):
                load = f"-n -M prepared -b {script} -c {options.clients} -j 2 -T {options.seconds}".split()
                with subprocess.Popen([PROGRAMS / "pgbench", *load], stdout=subprocess.PIPE, text=True) as bench:
                    time.sleep(options.seconds / 2)
                    most = max(most, local_mib(postmaster, server.pid if prefix else None))
                    rates += map(float, re.findall(r"tps = ([\d.]+)", bench.communicate()[0]))
            if call(PROGRAMS / "psql", "-Atc", BALANCED) != "t\n":
                raise SystemExit("the balances do not agree")
            return rates, most
        finally:
            server.send_signal(signal.SIGINT)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fatewire", default="target/release/fatewire")
    parser.add_argument("--scale", type=int, default=25, help="pgbench's scale, of 15 MiB each")
    parser.add_argument("--clients", type=int, default=4)
    parser.add_argument("--seconds", type=int, default=10, help="the length of each run")
    parser.add_argument("--percents", type=int, nargs="+", default=[50, 25], help="how much memory is local")
    options = parser.parse_args()
    fatewire, folder = str(Path(options.fatewire).resolve()), Path(tempfile.mkdtemp(prefix="bench-postgres-"))
    data = folder / "data"
    os.chown(folder, NOBODY, NOBODY)
    os.chdir(folder)
    os.environ.update(FATEWIRE_DIR=str(folder / "rack"), PGHOST=str(data), PGUSER="nobody", PGDATABASE="postgres")
    call(fatewire, "up", "--detach", "--processors", 1, "--storage", 0)
    try:
        call(*AS_NOBODY, PROGRAMS / "initdb", "--no-sync", "--no-locale", data)
        native, memory = measure(data, [], options)
        print(f"native: {memory:.0f} MiB, {native[0]:.0f} reads/s, {native[1]:.0f} TPC-B/s", flush=True)
        for percent in options.percents:
            cap = round(memory * percent / 100)
            rates, most = measure(data, [fatewire, "run", "--local", str(cap * MIB), "--"], options)
            pairs = zip(rates, native, strict=True)
            reads, writes = (f"{rate:.0f} ({usual / rate:.2f} times as slow)" for rate, usual in pairs)
            print(f"{percent}%: {most:.0f} MiB under a cap of {cap}, reads/s {reads}, TPC-B/s {writes}", flush=True)
    finally:
        call(fatewire, "down")
        shutil.rmtree(folder)


if __name__ == "__main__":
    main()
