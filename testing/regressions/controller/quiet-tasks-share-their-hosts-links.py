#!/usr/bin/python3
# variants: COMPRESS=true
"""Forty quiet tasks on one host each kept their own connections to a switch on another.

They must share a few, and get right answers while one of them is paused, their processor blade restarts, and the
standby takes over. Two deep clients run beside them, so their reads also take the express links. One memory blade is on
each switch's host, so pages also pass between sealed and plain links. The probe's requests are deep enough to
take the overflow trunks.
"""

import json
import os
import signal
import subprocess

import nbd
from harness import CONTROL, SetUpFailed, main, scratch_folder
from harness.disks import connect, read, write
from harness.waiting import eventually
from regressions.controller.area import Hosts, until

SHARES = {
    "a": "racks.0 = { processors = 1 }",
    "b": "racks.0 = { switches = 1, memory = 1 }",
    "c": 'controllers = ["ctl0"]\nracks.0 = { switches = 1, memory = 1 }',
}
TASKS, CONNECTIONS_MAX = 40, 30


def test():
    with Hosts(SHARES, head="pipelines = 1") as hosts:
        a = hosts["a"]
        until("every part", lambda: a.serving() and all(it["state"] == "live" for it in a.status()["parts"]))
        (spec := scratch_folder() / "fate.toml").write_text(f"[class.mirrored]\ncompress = {os.environ.get('COMPRESS', 'false')}")
        a("fate", "apply", spec)
        active = lambda: next((it for it in a.status()["parts"] if it["role"] == "active"), {})

        def load(*words):
            argv = a.argv("bench", "pages", "--json", "--seconds=1h", "--size=8MiB", "--compressible", *words)
            child = subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
            if "measuring" not in (line := child.stderr.readline()):
                raise SetUpFailed(line)
            return child

        def sockets(to):
            argv = [*a.prefix, "ss", "-Htnp", "state", "established", "dst", to]
            return subprocess.run(argv, capture_output=True, check=True, text=True).stdout.splitlines()

        def goes_alone(pid):
            return any(f"pid={pid}," in line for line in sockets(until("a switch", active)["address"]))

        def pid_of(name):
            return until("its pid", lambda: next(it["pid"] for it in a.status()["tasks"] if it["name"] == name))

        def is_served(word):
            data = b"".join((word + b"%4d" % page) * 512 for page in range(128))
            return write(probe, data, seconds=30) and read(probe, len(data), seconds=30) == data

        loads = [load(f"--clients={TASKS}", "--depth=1", "--rate=2000"), load("--clients=2", "--depth=64")]
        a("region", "create", "r", "--size", "16MiB")
        paused, probe = (connect(a.export("r", "--name", name)[0]) for name in ("paused", "probe"))
        count = len(sockets(hosts.address[active()["host"]]))
        if count > CONNECTIONS_MAX and not CONTROL:
            return True, f"{TASKS} quiet tasks have {count} connections to the switch"
        eventually("the first tasks to share too", lambda: not goes_alone(loads[0].pid))

        buffer = nbd.Buffer(4 << 20)
        pid = pid_of("paused")
        paused.aio_pread(buffer, 0)
        paused.poll(2)
        os.kill(pid, signal.SIGSTOP)
        served = [is_served(b"one ")]
        os.kill(pid, signal.SIGCONT)
        a("restart", "a-r0-proc0")
        served.append(is_served(b"two "))
        old = active()
        hosts[old["host"]].kill(old["name"])
        served.append(is_served(b"last"))

        for child in loads:
            child.terminate()
        reports = [json.loads(child.communicate(timeout=60)[0]) for child in loads]
        eventually("the last tasks to leave the relay", lambda: is_served(b"few ") and goes_alone(pid_of("probe")))
        bad = sum(it["wrong"] + it["errors"] for it in reports)
        return bad > 0 or not all(served), f"{count} connections; served: {served}; wrong or failed: {bad}"


main(test)
