#!/usr/bin/env python3
# id: fate-12
"""After a failover, a clean end is surveyed before the blades have said who wrote, so derived output is never tainted.

The writer's first write to `objects` takes effect while the writer is paused, so its processor has no record of it. A packager
reads that data and writes `release`. The switch then fails while the blades of `objects` are paused for half a second, and
the packager ends. Declarations wait for the blades' lists of writers, and surveys do not. When the writer crashes later,
`objects` is tainted and `release` stays healthy.

With CONTROL=1 the blades are not paused during the failover.
"""

import signal
import subprocess
import time

from harness import CONTROL, SetUpFailed, main
from regressions.fate.area import FateRack, kill, until


def test():
    with FateRack(memory=4) as rack:
        agent = rack.build("agent.c", "-O1")
        rack.fw("region", "create", "objects", "--size", "1MiB", "--fate", "tainted", "--on", "r0-mem0,r0-mem1")
        rack.fw("region", "create", "release", "--size", "1MiB", "--fate", "tainted", "--on", "r0-mem2,r0-mem3")

        def start(name, *maps):
            child = rack.spawn(
                "run",
                "--local",
                "16MiB",
                "--name",
                name,
                "--memory-on",
                "r0-mem2,r0-mem3",
                *[word for it in maps for word in ("--map", f"{it}:{it}")],
                "--",
                agent,
                *maps,
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=subprocess.DEVNULL,
                bufsize=0,
            )
            child.stdout.readline()
            return child

        def ask(child, line):
            child.stdin.write(line + b"\n")
            return child.stdout.readline().strip()

        writer, packager = start("writer", "objects"), start("packager", "objects", "release")
        blades, old = [rack.part(name)["pid"] for name in ("r0-mem0", "r0-mem1")], rack.role("active")
        ask(writer, b"r 0 0")
        kill(blades[0], signal.SIGSTOP)
        writer.stdin.write(b"w 0 0 42\n")
        time.sleep(0.1)
        writer.send_signal(signal.SIGSTOP)
        time.sleep(0.05)
        kill(blades[0], signal.SIGCONT)
        if ask(packager, b"r 0 0") != b"42" or ask(packager, b"w 1 0 42") != b"42":
            raise SetUpFailed("the packager did not see the write")
        for pid in blades * (not CONTROL):
            kill(pid, signal.SIGSTOP)
        kill(old["pid"])
        packager.stdin.write(b"x 0\n")
        time.sleep(0.5)
        for pid in blades:
            kill(pid, signal.SIGCONT)
        writer.send_signal(signal.SIGCONT)
        status, acknowledged = packager.wait(20), writer.stdout.readline().strip()
        links = rack.region("release")["derived_from"]
        writer.kill()
        until("the taint", lambda: rack.region("objects")["state"] == "tainted")
        state = rack.region("release")["state"]
        print(
            f"the packager gave {status}; the write was answered with {acknowledged}; release was derived from {links}"
        )
    return state != "tainted", f"objects is tainted, and release is {state}"


main(test)
