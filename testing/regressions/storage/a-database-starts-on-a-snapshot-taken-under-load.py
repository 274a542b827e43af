#!/usr/bin/python3
"""PostgreSQL runs on a volume of several extents under pgbench. On a clone of a snapshot it must start, have every commit
from before the snapshot, and its sums must agree.
"""

import os
import subprocess
from pathlib import Path

from harness import SetUpFailed
from regressions.storage.area import main_with_rack, sh

os.environ["PGDATABASE"] = "postgres"
BIN = max(Path("/usr/lib/postgresql").glob("*/bin"))
AS_POSTGRES = "setpriv --reuid postgres --regid postgres --clear-groups"
SUMS = """select (select count(*) from pgbench_history), (select sum(delta) from pgbench_history),
    (select sum(abalance) from pgbench_accounts), (select sum(tbalance) from pgbench_tellers),
    (select sum(bbalance) from pgbench_branches)"""


def serve(rack, volume):
    """Starts a server on the volume, and returns the arguments with which a client reaches it."""
    folder, sockets = f"{rack.root}/{volume}", f"{rack.root}/{volume}-sockets"
    program = f"""cd /; mkdir {sockets}; chown postgres {folder} {sockets}; rm -f {folder}/db/postmaster.pid
        [ -d {folder}/db ] || {AS_POSTGRES} {BIN}/initdb --no-sync -A trust {folder}/db
        exec {AS_POSTGRES} {BIN}/postgres -D {folder}/db -k {sockets} -h '' -B 16MB"""
    rack.fw("run", "--detach", "--name", volume, "--local", "512MiB", "--volume", f"{volume}:{folder}", "--", "sh", "-ec", program)
    client = ["-h", sockets, "-U", "postgres"]
    if not rack.wait(lambda: sh(BIN / "pg_isready", *client), 120):
        return None
    return client


def sums(client):
    return sh(BIN / "psql", *client, "-Atc", SUMS).stdout.strip().split("|")


def test(rack):
    os.chmod(rack.root, 0o755)
    rack.up(pipelines=4)
    rack.fw("volume", "create", "data", "--size", "512MiB", "--spread")
    if not (client := serve(rack, "data")):
        raise SetUpFailed(rack.fw("logs", "data").stdout)
    sh(BIN / "pgbench", *client, "-i")
    load = subprocess.Popen([BIN / "pgbench", *client, "-c", "4", "-T", "600"], stderr=subprocess.DEVNULL)
    rack.helpers.append(load)
    assert rack.wait(lambda: int(sums(client)[0]) > 300, 120)
    before = int(sums(client)[0])
    rack.fw("volume", "snapshot", "data@busy")
    assert load.poll() is None
    load.kill()
    rack.fw("volume", "clone", "data@busy", "copy")
    if not (client := serve(rack, "copy")):
        return True, rack.fw("logs", "copy").stdout
    commits, *found = sums(client)
    return int(commits) < before or len(set(found)) > 1, f"{commits} commits of at least {before}, with sums {found}"


main_with_rack(test, 500)
