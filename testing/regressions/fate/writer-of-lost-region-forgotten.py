#!/usr/bin/env python3
# id: fate-15
"""Output that was derived from a writer's unfinished work stays healthy when that writer dies together with the switch.

`release` is derived from `objects`, whose writer still runs. `objects` is lost with its blade, and the writer lives on. Later
its processor and the active switch die together, as with one host. No blade can name the writer of a lost region, and the
new switch takes that for "nobody wrote it".

With CONTROL=1 the switch lives.
"""

import subprocess

from harness import CONTROL, SetUpFailed, main
from regressions.fate.area import FateRack, declared, kill, until


def test():
    with FateRack("[class.solo]\ntaintable = true\nreplicas = 1\n", memory=4) as rack:
        agent = rack.build("agent.c", "-O1")
        rack.fw("region", "create", "objects", "--size", "1MiB", "--fate", "solo", "--on", "r0-mem0")
        rack.fw("region", "create", "release", "--size", "1MiB", "--fate", "tainted", "--on", "r0-mem2,r0-mem3")

        def start(name, cls, maps, *lines):
            child = rack.spawn(
                "run",
                "--local",
                "16MiB",
                "--name",
                name,
                "--fate",
                cls,
                "--on",
                "r0-proc0",
                *[word for it in maps for word in ("--map", f"{it}:{it}")],
                "--",
                agent,
                *maps,
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=subprocess.DEVNULL,
                bufsize=0,
            )
            for line in (b"", *lines):
                child.stdin.write(line)
                child.stdout.readline()
            return child

        start("writer", "independent", ["objects"], b"w 0 0 42\n")
        start("packager", "mirrored", ["objects", "release"], b"r 0 0\n", b"w 1 0 42\n", b"x 0\n").wait(20)
        kill(rack.part("r0-mem0")["pid"])
        until("the loss", lambda: rack.region("objects")["state"] == "lost")
        rack.heal()
        if rack.json("what-if", "r0-proc0")["regions"] != ["release"]:
            raise SetUpFailed("what-if does not list release")
        for pid in [rack.part("r0-proc0")["pid"]] + [rack.role("active")["pid"]] * (not CONTROL):
            kill(pid)
        until("the declaration", lambda: declared(rack, "writer"))
        state = rack.region("release")["state"]
        print(rack.fw("why", "release").stdout.strip())
    return state != "tainted", f"the writer has failed, and release is {state}"


main(test)
