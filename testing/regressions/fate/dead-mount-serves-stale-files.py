#!/usr/bin/env python3
# id: fate-5
# variants: HOW=cut
"""A mount whose processor is paused keeps answering after it has been declared dead, with stale data.

The mount's processor blade is paused, and the mount is declared dead. The volume is then mounted again through another
processor, and a file is replaced there and synced. The first mount still opens and reads that file, and gives the old
contents. Only `run` tasks have a lease, and a read from ext4's cache never reaches the switch that would refuse it.

HOW=cut cuts the processor off with `fatewire inject`, and does not pause it.
With CONTROL=1 the processor is killed, so that the mount hears of it.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

from harness import CONTROL, main
from regressions.fate.area import FateRack, declared, kill, until

WATCH = float(os.environ.get("WATCH", "10"))


def put(path, text):
    with open(path, "w") as file:
        file.write(text)
        file.flush()
        os.fsync(file.fileno())


def test():
    with FateRack() as rack:
        old, new = rack.path("old"), rack.path("new")
        rack.fw("volume", "create", "data", "--size", "64MiB")
        rack.fw("volume", "mount", "data", old, "--name", "first", "--on", "r0-proc0")
        rack.strays.append(rack.task("first")["pid"])
        put(old + "/balance", "100")
        time.sleep(0.05)
        Path(old + "/balance").read_text()
        subprocess.run(["sync", "-f", old], check=True)
        time.sleep(float(os.environ.get("IDLE", "1")))
        processor = rack.part("r0-proc0")["pid"]
        if os.environ.get("HOW") == "cut" and not CONTROL:
            (rack.root / "plan").write_text(f"0s cut r0-proc0 for {int(WATCH) + 5}s\n")
            rack.spawn("inject", rack.path("plan"), stdout=subprocess.DEVNULL)
        else:
            kill(processor, signal.SIGKILL if CONTROL else signal.SIGSTOP)
        when = until("the declaration", lambda: declared(rack, "first"))
        rack.fw("volume", "mount", "data", new, "--name", "second", "--on", "r0-proc1")
        put(new + "/balance", "250")
        stale, last, got = 0, None, None
        end = time.monotonic() + WATCH
        while time.monotonic() < end:
            try:
                got = Path(old + "/balance").read_text()
            except OSError as error:
                got = error
                break
            stale, last = stale + (got != "250"), time.time_ns()
            time.sleep(0.1)
        print(
            f"`first` is {rack.task('first')['state']}; the new mount reads {Path(new + '/balance').read_text()!r}; the dead one gives {got!r}"
        )
        kill(processor, signal.SIGCONT)
        rack.fw("stop", "second", check=False)
    if stale:
        return (
            True,
            f"{stale} stale reads succeeded on the dead mount, the last {(last - when) / 1e9:.1f} s after its declaration",
        )
    return False, "the dead mount gave no stale answer"


main(test)
