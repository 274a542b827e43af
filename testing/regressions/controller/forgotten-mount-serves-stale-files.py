#!/usr/bin/python3
# id: verify-4
"""A volume is mounted, and a program is started, while one replica is away. The other two lose their disks, and the recovery
forgets both tasks. Neither is told. The volume is mounted again elsewhere, and a file is overwritten and synced there.
The first mount goes on returning the old contents, and the program runs on where `status` and `stop` cannot see it.

CONTROL=1 keeps the third replica running until the others are lost, so the recovery forgets nothing.
"""

import os
import subprocess
import time

from harness import CONTROL, SetUpFailed, main
from regressions.controller.area import OneHost, until, wait

PATIENCE = float(os.environ.get("PATIENCE", "5"))
REPLICAS = {"ctl0", "ctl1", "ctl2"}


def store(path, text):
    with open(path, "w") as file:
        file.write(text)
        file.flush()
        os.fsync(file.fileno())


def test():
    with OneHost("--processors", 1, "--memory", 2, "--storage", 2) as cluster:
        first, second = cluster.root / "first", cluster.root / "second"
        first.mkdir()
        second.mkdir()
        level = lambda: len({it["applied"] for it in cluster.replicas().values()}) == 1 and cluster.settled(3)
        cluster("volume", "create", "v", "--size", "64MiB")
        until("the replicas", level)
        # An election in the lost log would make the processor blade start afresh, so the one that is away is a follower.
        away = min(REPLICAS - {until("a leader", cluster.leader)})
        if not CONTROL:
            cluster.kill(away)
            until("a leader", lambda: cluster.attempt("region", "create", f"r{time.time_ns()}", "--size", "1MiB").returncode == 0)
        program = None
        try:
            cluster("volume", "mount", "v", first, "--name", "first")
            store(first / "file", "old")
            argv = cluster.argv("run", "--local", "64MiB", "--name", "idle", "--", "sh", "-c", "echo; read _")
            program = subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            if not program.stdout.readline():
                raise SetUpFailed("the program did not start")
            # The mount must be idle, since any request to the switch would show that it is fenced.
            subprocess.run(["sync", "--file-system", first], check=True)
            if CONTROL:
                until("the replicas", level)
            cluster.kill(*REPLICAS)
            for name in REPLICAS - {away}:
                cluster.log_file(name).unlink()
            cluster.force_when_asked()
            cluster.attempt("up", "--detach")
            cluster.accept_loss()
            until("the rack to serve", cluster.serving, 60)
            mount = lambda: cluster.attempt("volume", "mount", "v", second, "--name", "second").returncode == 0
            if not wait(mount, 3 if CONTROL else 20):
                return False, "the volume cannot be mounted a second time"
            try:
                store(second / "file", "new")
                time.sleep(PATIENCE)
                found = (first / "file").read_text()
            except OSError as error:
                found = error.strerror
            listed = [task["name"] for task in cluster.status()["tasks"] if task["state"] == "running"]
            return found == "old", (
                f"a synced write of 'new' and then a read on the first mount gave {found!r}; the program "
                f"{'runs' if program.poll() is None else 'has ended'}; the running tasks are {listed}"
            )
        finally:
            if program:
                program.kill()
                program.wait()
            cluster.attempt("stop", "second", "--timeout", "5s")
            cluster.stop()
            for folder in first, second:
                subprocess.run(["umount", "--lazy", folder], capture_output=True, check=False)


main(test)
