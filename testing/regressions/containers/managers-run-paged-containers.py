#!/usr/bin/env python3
"""Under a manager's stock seccomp profile, a replicated Redis with a quarter local rides out a memory blade's death.
An unmirrored container dies with that blade, and its manager sees that."""
# variants: MANAGER=containerd

import os
import re
import signal
import subprocess
from pathlib import Path

from harness import eventually, expect
from regressions.containers.area import FILL, REDIS, Podman, play


class Containerd:
    def __init__(self, yard, afterwards):
        unused = ["io.containerd.grpc.v1.cri", "io.containerd.internal.v1.opt", "io.containerd.snapshotter.v1.aufs"]
        (yard.folder / "containerd.toml").write_text(
            f"version = 2\nroot = '/run/images'\ndisabled_plugins = {unused}\n"
        )
        daemon = subprocess.Popen(
            ["containerd", "-c", yard.folder / "containerd.toml", "-l", "fatal"], stderr=subprocess.DEVNULL
        )
        afterwards.callback(daemon.terminate)
        self.yard = yard
        for name in "master", "replica", "bare":
            afterwards.callback(yard.call, "ctr", "task", "delete", "--force", name)
        eventually("containerd answers", lambda: yard.call("ctr", "--connect-timeout=100ms", "version")[0], 0)

    def run(self, name, options, command):
        options = [*options, "--env=PATH=/bin"]
        walls = "--net-host", "--seccomp", f"--cgroup={self.yard.cgroup(name)}", f"--runc-binary={self.yard.runtime}"
        return self.yard.call("ctr", "run", *walls, *options, "--rootfs", self.yard.root, name, *command)

    def id(self, name):
        return name

    def exec(self, name, *command):
        return self.yard.call("ctr", "task", "exec", f"--exec-id={self.yard.count}", name, *command)

    def do(self, verb, name):
        self.yard.must("ctr", "task", verb, name)

    def is_running(self, name):
        return bool(re.search(rf"^{name} .*RUNNING", self.yard.must("ctr", "task", "list"), re.MULTILINE))

    def restart(self, name):
        self.yard.call("ctr", "task", "delete", name)
        self.yard.must("ctr", "task", "start", "--detach", name)


def scene(yard, afterwards):
    manager = (Containerd if os.environ.get("MANAGER") == "containerd" else Podman)(yard, afterwards)

    def start(name, *command, **notes):
        status, said = manager.run(name, ["--detach", *yard.options(**notes)], command)
        expect(f"starting {name} said {said!r}, and gave", status, 0)

    def ask(port, *words):
        return yard.call("redis-cli", "-p", str(port), *words)[1]

    expect(
        "a status", manager.run("brief", ["--rm", *yard.options()], ["sh", "-c", "echo brief; exit 7"]), (7, "brief")
    )
    victim = next(name for name in yard.rack.parts() if "mem" in name)
    start("master", *REDIS, local="16MiB", memory_on=victim)
    start("replica", *REDIS, "--dir", "/dev/shm", "--port", "6380", "--replicaof", "127.0.0.1", "6379", local="16MiB")
    start("bare", "filler", "64", "100000", fate="unmirrored", memory_on=victim)
    eventually("the replica follows", lambda: "master_link_status:up" in ask(6380, "info", "replication"))
    script = f'for i in $(seq 16); do redis-cli eval "{FILL}" 0 $i; done; exit 4'
    expect("exec's status", manager.exec("master", "sh", "-c", script)[0], 4)
    eventually("the replica's keys", lambda: ask(6380, "dbsize"), "32000")
    digest = ask(6379, "debug", "digest")
    for name in "master", "replica", "bare":
        eventually(f"{name} is paged", lambda name=name: yard.task(manager.id(name))["remote_bytes"] > 24 << 20)
        expect(
            "its filters",
            "Seccomp_filters:\t1\n" in Path(f"/proc/{yard.task(manager.id(name))['pid']}/status").read_text(),
            False,
        )
    for verb in "pause", "resume":
        manager.do(verb, "replica")

    os.kill(yard.rack.parts()[victim][1], signal.SIGKILL)
    eventually("the unmirrored container runs", lambda: manager.is_running("bare"), False)
    yard.await_end(manager.id("bare"), "failed")
    expect("the digests", [ask(port, "debug", "digest") for port in (6379, 6380)], [digest, digest])

    ask(6380, "shutdown", "nosave")
    eventually("the replica runs", lambda: manager.is_running("replica"), False)
    manager.restart("replica")
    eventually("the new replica's digest", lambda: ask(6380, "debug", "digest"), digest)


play(scene)
