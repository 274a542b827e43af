#!/usr/bin/env python3
# id: fate-2
# both ways: each freezes a program by its own means
# timing: it compares a program's last step with its declaration
"""A program keeps running after its paused processor has been declared dead, on a lease that the new switch knows nothing of.

A processor's lease is half of its `silence`, which is that of the strictest class on it. While only a task of a patient
class (silence 60 s) runs there, the switch grants leases of 30 s. Then an ordinary task starts there, so the processor
is watched with 1 s again, but it keeps the long lease and hands it to the new task too. The switch fails over, and the
new one takes 0.5 s as the longest lease that can be outstanding. Then the processor is paused.

With CONTROL=1 the first task has the default class too.
"""

import os
import signal
import subprocess
import time

from harness import CONTROL, main
from regressions.fate.area import FateRack, declared, kill, ticks_after, until


def test():
    with FateRack('[class.patient]\nsilence = "60s"\nlast_copy_grace = "60s"\n') as rack:
        ticker, log = rack.build("ticker.c", "-O1"), rack.path("ticks")
        rack.spawn(
            "run",
            "--local",
            "16MiB",
            "--name",
            "batch",
            "--on",
            "r0-proc0",
            "--fate",
            "mirrored" if CONTROL else "patient",
            "--",
            "sleep",
            "600",
            stderr=subprocess.DEVNULL,
        )
        until("the first task", lambda: (rack.task("batch") or {}).get("pid"))
        time.sleep(0.5)
        rack.spawn(
            "run",
            "--local",
            "16MiB",
            "--name",
            "ticker",
            "--on",
            "r0-proc0",
            "--",
            ticker,
            stdout=os.open(log, os.O_WRONLY | os.O_APPEND | os.O_CREAT),
            stderr=subprocess.DEVNULL,
        )
        until("the ticker", lambda: os.path.getsize(log))
        old = rack.role("active")
        kill(old["pid"])
        until(
            "the takeover",
            lambda: rack.role("active")["name"] != old["name"] and rack.status()["racks"][0]["serving"],
        )
        time.sleep(1)
        processor = rack.part("r0-proc0")["pid"]
        kill(processor, signal.SIGSTOP)
        paused = time.time_ns()
        when = until("the declaration", lambda: declared(rack, "ticker"), 60)
        time.sleep(5)
        late = ticks_after(log, when)
        print(f"declared {(when - paused) / 1e9:.2f} s after the pause; status says {rack.task('ticker')['state']}")
        kill(processor, signal.SIGCONT)
    if late:
        return (
            True,
            f"the program printed {len(late)} lines after its declaration, the last {(late[-1] - when) / 1e9:.1f} s after it",
        )
    return False, "the program printed nothing after its declaration"


main(test)
