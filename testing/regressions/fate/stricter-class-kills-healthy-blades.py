#!/usr/bin/env python3
# id: fate-10
"""Healthy blades are declared dead, and a mirrored region is lost, when a stricter class comes to watch them. No fault is injected.

A blade with a slow `heartbeat` has been quiet for seconds, because the switch has not asked it anything. When a stricter
class arrives, that old quiet is measured against the new `silence` and `last_copy_grace`, and the next heartbeat is still
sent at the old time.

HOW=task     alice has a mirrored region of a calm class (heartbeat 5 s). Bob runs a program of a quick class (the values of
             the default floor) on the same blades. Both copies are declared dead, and alice's data is gone.
HOW=default  the same, but bob's class is the built-in default. Healthy blades die, and so does alice's unmirrored region.
HOW=apply    the operator applies a file that makes the calm class quick.
The default tries all three. With CONTROL=1 the calm class has a heartbeat of 50 ms, and the same silence.
"""

import os
import time

from harness import CONTROL, SetUpFailed, main
from regressions.fate.area import FateRack

QUICK = 'heartbeat = "10ms"\nsilence = "200ms"\nlast_copy_grace = "1s"\n'
CALM = f'heartbeat = "{"50ms" if CONTROL else os.environ.get("HEARTBEAT", "5s")}"\nsilence = "30s"\nlast_copy_grace = "60s"\n'
spec = lambda calm: f'[class.quick]\n{QUICK}[class.calm]\n{calm}[class.calm-single]\nextends = "calm"\nreplicas = 1\n'


def once(how):
    with FateRack(spec(CALM), memory=2) as rack:
        rack.fw(
            "region",
            "create",
            "notes",
            "--size",
            "1MiB",
            "--tenant",
            "alice",
            "--fate",
            "calm-single" if how == "default" else "calm",
        )
        alice = lambda script: rack.fw(
            "run",
            "--tenant",
            "alice",
            "--fate",
            "calm",
            "--local",
            "8MiB",
            "--map",
            "notes:notes",
            "--",
            "sh",
            "-c",
            script,
            check=False,
        )
        if alice("echo precious > notes").returncode:
            raise SetUpFailed("cannot write")
        time.sleep(float(os.environ.get("WAIT", "2")))
        if how == "apply":
            rack.spec(spec(QUICK))
        else:
            rack.fw(
                "run",
                "--tenant",
                "bob",
                "--local",
                "8MiB",
                *["--fate", "quick"] * (how == "task"),
                "--",
                "sleep",
                "2",
                check=False,
            )
        time.sleep(2)
        deaths = [event["cause"] for event in rack.events() if event["event"] == "declared" and event["part"]]
        state, text = rack.region("notes")["state"], alice("head -n1 notes").stdout.strip()
        print(f"{how}: {deaths}; alice's region is {state} and reads {text!r}", flush=True)
        return text != "precious" or bool(deaths)


def test():
    bad = [how for how in ([os.environ["HOW"]] if "HOW" in os.environ else ["task", "default", "apply"]) if once(how)]
    return bool(bad), f"healthy blades were declared dead, with no fault, in: {bad}"


main(test)
