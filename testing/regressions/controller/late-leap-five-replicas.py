#!/usr/bin/python3
# id: controller-14
"""The late leap of script 1, from a single `controller replace --force` with five replicas.

All five stop, and ctl4 is lost. The four others each leap in turn, and the first three are a majority before the last is done.
SLOW is the time of one fdatasync on ctl3 (2 s; it also shows with 0, less often). With CONTROL=1 ctl4 is started with its disk, so none leaps.
"""

import json
import os
import subprocess
import time

from harness import CONTROL, main, say, slow_disk
from regressions.controller.area import OneHost, serves, until, wait

BEGAN = time.monotonic()
NAMES, RACKS, SLOW = [f"ctl{n}" for n in range(5)], 8, float(os.environ.get("SLOW", "2"))


def attempt():
    with OneHost("--controllers", 5, "--racks", RACKS, "--processors", 1, "--memory", 2, "--storage", 1) as c:
        c.kill(*NAMES)
        c.begin_start(*NAMES[:4])
        until("four replicas to wait", lambda: len(c.replicas()) == 4)
        tracer = slow_disk(c.pids()["ctl3"], SLOW) if SLOW else None
        argv = ("start", "ctl4") if CONTROL else ("controller", "replace", "ctl4", "--force")
        child = subprocess.Popen(c.argv(*argv), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        confirmed = {
            rack
            for rack in range(RACKS)
            if c.attempt("region", "create", "x", "--size", "1MiB", "--rack", rack).returncode == 0
        }
        time.sleep(SLOW)
        tracer and (tracer.terminate(), tracer.wait())
        child.wait(30)
        time.sleep(2)
        seen = []
        wait(lambda: seen.append(c.status()) or serves(seen[-1]), 20)
        status = seen[-1]
        if status["stale"]:
            return True, "no majority"
        lost = sorted(confirmed - {it["rack"] for it in status["regions"]})
        idle = [it["rack"] for it in status["racks"] if not it["serving"]]
        line = f"racks that lost a confirmed region: {lost}; racks that do not serve 20 s later: {idle}"
        say(line)
        for rack in (lost + idle)[:1]:
            lines = [
                (json.loads(it), name) for name in NAMES for it in c.log(name).splitlines() if f'"rack":"{rack}"' in it
            ]
            for it, name in sorted(lines, key=lambda it: it[0]["timestamp"]):
                if it.get("leap") or it["message"] == "elected" and it["leader"] == name:
                    say(it["timestamp"][17:23], name, it["message"], it.get("entries", ""))
        return bool(lost or idle), line


def test():
    while True:
        showed, line = attempt()
        if showed or time.monotonic() - BEGAN > 80:
            return showed, line


main(test)
