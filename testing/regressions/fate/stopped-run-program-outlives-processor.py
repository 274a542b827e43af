#!/usr/bin/env python3
# id: fate-3
# both ways: each freezes a program by its own means
# variants: HOW=pause
# timing: it compares a program's last step with its declaration
"""A program runs on without limit after its declaration if its `run` process is stopped and its processor dies or is paused.

Only `run` checks the lease, and only the processor blade wakes a stopped `run`. SIGSTOP to `run` does not stop the program.

HOW=kill (default) or HOW=pause is what happens to the processor blade. With CONTROL=1 `run` is not stopped.
"""

import os
import signal
import subprocess
import time

from harness import CONTROL, main
from regressions.fate.area import FateRack, declared, kill, ticks_after, until


def test():
    with FateRack() as rack:
        ticker, log = rack.build("ticker.c", "-O1"), rack.path("ticks")
        run = rack.spawn(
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
        processor = rack.part("r0-proc0")["pid"]
        if not CONTROL:
            run.send_signal(signal.SIGSTOP)
        time.sleep(0.2)
        kill(processor, signal.SIGSTOP if os.environ.get("HOW") == "pause" else signal.SIGKILL)
        when = until("the declaration", lambda: declared(rack, "ticker"), 30)
        kill(processor, signal.SIGCONT) if os.environ.get("RETURN") else None
        time.sleep(5)
        late = ticks_after(log, when)
        print("status says", rack.task("ticker")["state"])
    if late:
        return (
            True,
            f"the program printed {len(late)} lines after its declaration, the last {(late[-1] - when) / 1e9:.1f} s after it",
        )
    return False, "the program printed nothing after its declaration"


main(test)
