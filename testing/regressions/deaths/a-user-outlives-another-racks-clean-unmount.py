"""A program runs only under the lease of another rack's mount that it uses. It goes on after a stall of that rack, and after the mount's clean end."""

import signal
import time

from agents import program
from harness import Rack, expect, main, until


def test():
    with Rack("--racks", 2, "--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        rack("volume", "create", "data", "--size", "32MiB")
        rack("volume", "mount", "data", rack.path("mnt"), "--name", "mount", "--on", "r0-proc0")
        job = program(rack, "--name", "job", "--on", "r1-proc0")
        expect("a write to the mount", job("w mnt/file 0 1"), "1")
        switches = [it["name"] for it in rack.json("status")["parts"] if it["name"].startswith("r0-sw")]
        rack.signal(signal.SIGSTOP, *switches)
        until("the freeze", lambda: job("w local 0 2", seconds=3) is None)
        rack.signal(signal.SIGCONT, *switches)
        expect("the answer after the stall", job.line(30), "2")
        rack("stop", "mount")
        time.sleep(3)
        expect("a write after the mount's last lease", job("w local 0 3"), "3")
        job.tell("x 0")
        expect("the status", job.process.wait(30), 0)
    return False, "the program went on"


main(test)
