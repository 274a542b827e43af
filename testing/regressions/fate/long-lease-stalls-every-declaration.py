#!/usr/bin/env python3
# id: fate-9
"""A killed processor that is watched with a silence of 1 s is declared after 30 s, and no other death is declared meanwhile.

A task of a patient class (silence 60 s) has run alone on the processor, which therefore holds a lease of 30 s. An ordinary
task then starts there, and `fate rules` shows 1 s. The processor is killed, and then a memory blade. The rack has one
pending declaration, so the blade's waits for that lease too, and with it another tenant's write to a mirrored region.

With CONTROL=1 the first task has the default class too.
"""

import subprocess
import time

from harness import CONTROL, main
from regressions.fate.area import FateRack, declared, kill, until


def test():
    with FateRack('[class.patient]\nsilence = "60s"\nlast_copy_grace = "60s"\n') as rack:
        for name, cls in [("batch", "mirrored" if CONTROL else "patient"), ("plain", "mirrored")]:
            rack.spawn(
                "run",
                "--local",
                "16MiB",
                "--name",
                name,
                "--on",
                "r0-proc0",
                "--fate",
                cls,
                "--",
                "sleep",
                "600",
                stderr=subprocess.DEVNULL,
            )
            until(name, lambda name=name: (rack.task(name) or {}).get("pid"))
            time.sleep(0.5)
        rack.fw("region", "create", "other", "--size", "1MiB", "--tenant", "bob", "--on", "r0-mem0,r0-mem1")
        bob = rack.spawn(
            "run",
            "--tenant",
            "bob",
            "--local",
            "16MiB",
            "--on",
            "r0-proc1",
            "--map",
            "other:other",
            "--",
            "sh",
            "-c",
            "echo ready; read x; echo y > other",
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            bufsize=0,
        )
        bob.stdout.readline()
        processor, blade = rack.part("r0-proc0")["pid"], rack.part("r0-mem0")["pid"]
        kill(processor)
        killed = time.time()
        time.sleep(1.5)
        kill(blade)
        began = time.time()
        bob.stdin.write(b"\n")
        bob.wait(60)
        stalled = time.time() - began
        took = until("the declaration", lambda: declared(rack, "plain"), 60) / 1e9 - killed
    return max(
        took, stalled
    ) > 5, f"the processor was declared after {took:.1f} s, and the other tenant's write took {stalled:.1f} s"


main(test)
