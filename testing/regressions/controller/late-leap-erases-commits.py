#!/usr/bin/python3
# id: controller-1
# variants: MODE=wiped
"""One replica decides to leap while the other two go on without a leap. What they confirm while it stores the leap is erased.

MODE=forced (the default): all three replicas stop and ctl0 restarts. The operator gives ctl1 up with `controller replace
ctl1 --force`, and ctl2 then comes back with its own disk. Only ctl0 was told to leap, and its disk is slow.
MODE=wiped needs no --force: ctl2 dies and loses its vote, ctl1 dies, and both come back with empty disks. ctl1 recovers from
its partner ctl0, while ctl2 sees two empty disks and leaps.
SLOW is the time of one fdatasync on the replica that leaps. With CONTROL=1 no disk is slow.
"""

import json
import os
import signal
import time

from harness import CONTROL, main, say, slow_disk
from harness.disks import connect, read, write
from regressions.controller.area import OneHost, until, wait

MODE, SLOW, DATA = os.environ.get("MODE", "forced"), float(os.environ.get("SLOW", "3")), b"precious" * 512


def forced(c):
    c.kill("ctl0", "ctl1", "ctl2")
    c.begin_start("ctl0")
    until("ctl0 to wait", lambda: "ctl0" in c.replicas())
    say(c("controller", "replace", "ctl1", "--force").strip()[:90])
    tracers = [] if CONTROL else [slow_disk(c.pids()["ctl0"], SLOW)]
    c.begin_start("ctl2")
    return tracers


def wiped(c):
    c.kill("ctl2")
    until("two voters", lambda: c.replicas().get("ctl1", {}).get("without_vote") == "ctl2")
    time.sleep(0.5)
    c.kill("ctl1")
    os.kill(c.pids()["ctl0"], signal.SIGSTOP)  # only so that the slow disks are in place before the two meet ctl0
    for name in "ctl1", "ctl2":
        c.log_file(name).unlink()
        c.begin_start(name)
    time.sleep(0.5)
    tracers = [] if CONTROL else [slow_disk(c.pids()["ctl1"], 0.05), slow_disk(c.pids()["ctl2"], SLOW)]
    os.kill(c.pids()["ctl0"], signal.SIGCONT)
    return tracers


def attempt():
    with OneHost("--processors", 1, "--memory", 2, "--storage", 2) as c:
        c("volume", "create", "before", "--size", "16MiB")
        tracers = {"forced": forced, "wiped": wiped}[MODE](c)
        try:
            until(
                "a command to be confirmed",
                lambda: c.attempt("volume", "create", "after", "--size", "16MiB").returncode == 0,
                30,
                0.01,
            )
            say("volume `after` was confirmed;", {n: (r["term"], r["applied"]) for n, r in c.replicas().items()})
            ended = c.attempt("export", "after", "--json", timeout=15)
            try:
                flushed = ended.returncode == 0 and bool(write(connect(json.loads(ended.stdout)["uris"][0]), DATA, flush=True))
            except Exception:  # noqa: BLE001 (any error means that nothing was confirmed)
                flushed = False
            say("written and flushed:", flushed)
            time.sleep(min(SLOW, 1))
        finally:
            for tracer in tracers:
                tracer.terminate()
                tracer.wait()
        time.sleep(5)
        say(
            "later (term, applied, leads):",
            {n: (r["term"], r["applied"], r["leads"]) for n, r in c.replicas().items()},
            "serving:",
            bool(c.serving()),
        )
        names = [it["name"] for it in c.report("volume", "list") or []]
        if names and "after" not in names:
            return True, f"a confirmed volume{' with flushed data' * flushed} is gone; the list is {names}"
        if not wait(c.serving, 20):
            return True, "the rack does not serve again"
        if flushed and read(connect(c.export("after")[0]), 4096) != DATA:
            return True, "the flushed data is gone"
        return False, "the confirmed volume and its data are there"


def test():
    for _ in range(3):  # the replica has to poll before the others elect, and then win the next election
        showed, line = attempt()
        if showed:
            break
    return showed, line


main(test)
