#!/usr/bin/env python3
"""A container's crash is a failure, fate ends even a paused container, and nothing that is left blocks a restart."""

import os
import signal
import subprocess

from harness import eventually, expect
from regressions.containers.area import play

FILLER = "filler", "64", "100000"


def scene(yard, _):
    def await_stop(name):
        eventually(f"the state of {name}", lambda: yard.state(name)["status"], "stopped")
        yard.await_end(name, "failed")
        yard.runc("delete", name)

    victim, *others = [name for name in yard.rack.parts() if "mem" in name]
    yard.start("mirrored", *FILLER, memory_on=f"{victim},{others[0]}")
    yard.start("elsewhere", *FILLER, fate="unmirrored", memory_on=others[1])
    yard.start("mate", *FILLER, group="pair")
    yard.runc("pause", "mate")
    for _ in range(2):
        bundle = yard.bundle("crasher", "filler", group="pair")
        expect("a crash's status", yard.call(yard.runtime, "run", "-b", bundle, "crasher")[0], 128 + signal.SIGSEGV)
    await_stop("mate")

    yard.start("bare", *FILLER, fate="unmirrored", memory_on=victim)
    os.kill(yard.rack.parts()[victim][1], signal.SIGKILL)
    await_stop("bare")

    bundle = yard.bundle("orphan", *FILLER)
    with subprocess.Popen([yard.runtime, "run", "-b", bundle, "orphan"], stdout=subprocess.PIPE) as pager:
        expect("its first line", pager.stdout.readline(), b"ready\n")
        pager.kill()
    eventually("without its pager", lambda: yard.state("orphan")["status"], "stopped")
    yard.await_end("orphan", "failed")
    expect("its restart", yard.runc("run", "-b", yard.bundle("orphan", "echo", "again"), "orphan"), "again")

    for name in "mirrored", "elsewhere":
        expect(f"the state of {name}", (yard.state(name)["status"], yard.task(name)["state"]), ("running", "running"))


play(scene)
