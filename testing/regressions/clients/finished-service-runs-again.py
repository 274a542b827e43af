#!/usr/bin/python3
# id: access-3
"""A service whose program exited with 0, and whose clean end the rack has recorded, is run again.

The job appends one line and exits. Its processor blade is killed just after (about 2 ms, adjusted in each round). A round counts only if `why`
knows of no failure. CONTROL=1 kills the blade 0.3 s after the exit."""

import os
import select
import signal
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from harness import CONTROL, say, until
from regressions.clients.area import main_with_rack


def body(rack):
    rack.up()
    Path("fate.toml").write_text("version = 1\n[class.service]\nrestart = true\n")
    rack.fw("fate", "apply", "fate.toml")
    began, rounds, delay, again = time.time(), 0, 0.002, []
    while time.time() - began < 45 and len(again) < 2:
        rounds += 1
        name = f"job{rounds}"
        os.mkfifo(name + ".go")
        rack.fw(
            "run",
            "--detach",
            "--local",
            "16MiB",
            "--fate",
            "service",
            "--name",
            name,
            "--on",
            "r0-proc0",
            "--",
            "sh",
            "-c",
            f"if [ -e {name}.go ]; then echo $$ > {name}.pid; read go < {name}.go; rm {name}.go; fi; echo paid >> {name}.ledger",
        )
        pid = int(
            until("the job", lambda name=name: os.path.exists(name + ".pid") and Path(name + ".pid").read_text(), 5)
        )
        blade, ended = rack.process("part", "r0-proc0"), os.pidfd_open(pid)
        Path(name + ".go").write_text("go\n")
        select.select([ended], [], [], 5)
        time.sleep(0.3 if CONTROL else delay)
        os.kill(blade, signal.SIGKILL)
        os.close(ended)
        until(
            "the declaration",
            lambda: "r0-proc0" in [p["name"] for p in rack.status()["parts"] if p["state"] == "dead"],
            10,
        )
        time.sleep(0.5)
        why = " ".join(rack.fw("why", name).stdout.split())
        runs, clean = Path(name + ".ledger").read_text().count("paid"), "did not fail" in why and "failed" not in why
        say(f"killed {delay * 1000:.2f} ms after; ran {runs} times; {why}")
        if clean and runs > 1:
            again.append(name)
        else:
            delay = delay * 0.7 if clean else delay * 1.5
        rack.start("r0-proc0")
        until("a healthy rack", lambda: ": healthy" in rack.fw("status").stdout.splitlines()[0], 10)
    return bool(
        again
    ), f"{again} of {rounds} ended cleanly and ran again" if again else f"none of {rounds} clean ends ran again"


main_with_rack(body)
