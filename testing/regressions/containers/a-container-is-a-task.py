#!/usr/bin/env python3
"""runc's commands work through `fatewire-runc`, and a container's end is its task's."""

import contextlib
import ctypes
import os
import pty
import signal

from harness import eventually, expect
from regressions.containers.area import play

PR_SET_CHILD_SUBREAPER = 36
SLEEPER = "sh", "-c", "trap 'exit 3' USR1; echo ready; while :; do sleep 0.05; done"


def status_of(init):
    return os.waitstatus_to_exitcode(os.waitpid(init, 0)[1])


def in_terminal(*command):
    pid, terminal = pty.fork()
    if not pid:
        os.execv(command[0], command)
    text = b""
    with contextlib.suppress(OSError):
        while more := os.read(terminal, 4096):
            text += more
    return status_of(pid), text.decode().split()


def scene(yard, _):
    # A manager adopts its containers like this.
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1)
    init = yard.start("box", *SLEEPER)
    eventually("the task's pid", lambda: yard.task("box")["pid"], init)
    expect("a second create", yard.call(yard.runtime, "create", "-b", yard.folder / "bundles/box", "box")[0], 1)
    local = int(yard.runc("exec", "box", "filler", "128", "1").split()[-1])
    expect(f"exec keeps {local} MiB local, which is within the cap", local <= 40, True)
    expect("exec's status", yard.call(yard.runtime, "exec", "box", "sh", "-c", "exit 7")[0], 7)
    expect("a crash of exec's", yard.call(yard.runtime, "exec", "box", "filler")[0], 128 + signal.SIGSEGV)
    for verb, state in ("pause", "paused"), ("resume", "running"):
        yard.runc(verb, "box")
        expect("the state", yard.state("box")["status"], state)
    yard.runc("kill", "box", "USR1")
    expect("the status that the manager gets", status_of(init), 3)
    yard.await_end("box", "exited")
    yard.runc("delete", "box")

    for signals, state in (["TERM", "9"], "exited"), (["HUP", "sigkill"], "failed"):
        init = yard.start("box", *SLEEPER)
        for name in signals:
            yard.runc("kill", "box", name)
        expect("the status that the manager gets", status_of(init), -signal.SIGKILL)
        yard.await_end("box", state)
        yard.runc("delete", "box")

    bundle = yard.bundle("box", "sh", "-c", "tty; exit 5", terminal=True)
    expect("in a terminal", in_terminal(yard.runtime, "run", "-b", bundle, "box"), (5, ["/dev/pts/0"]))
    status, said = yard.call(yard.runtime, "create", "-b", yard.bundle("box", "missing"), "box")
    expect(f"a missing program ({said})", (status, "not found" in said), (1, True))
    expect("what is left", os.listdir("/run/runc"), [])


play(scene)
