# id: fate-4 at 0ef09670
"""A program without `--map` starts while the cluster has one rack. A second rack is added, and the program opens a file on a mount of that rack. The
mount's processor blade is killed. The program is never told and ends cleanly, and so does its group, whose output stays healthy.

With CONTROL=1 the rack is added before the program starts.
"""
import time

from agents import declared, program
from harness import CONTROL, Rack, main, need, until


def test():
    with Rack("--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        rack("region", "create", "out", "--size", "1MiB", "--fate", "tainted")
        if CONTROL:
            rack("up", "--racks", 2, "--detach")
        job = program(rack, "--name", "job", "--on", "r0-proc0", "--group", "pair")
        mate = program(rack, "--on", "r0-proc1", "--group", "pair", "--map", "out:out")
        rack("up", "--racks", 2, "--detach")
        rack("--rack", 1, "volume", "create", "data", "--size", "32MiB")
        rack("volume", "mount", "data", rack.path("mnt"), "--name", "mount", "--on", "r1-proc0")
        if (answer := job("w mnt/file 0 1")).startswith("error"):
            return False, f"the program was refused the mount: {answer}"
        need(mate("w out 0 1") == "1", "the mate could not write")
        rack.kill("r1-proc0")
        until("the mount's declaration", lambda: declared(rack, "mount"))
        time.sleep(3)
        answers = job("r mnt/file 0"), mate("w out 1 2")
        job.tell("x 0"), mate.tell("x 0")
        status = job.process.wait(30)
        time.sleep(1)
        state = rack.region("out")["state"]
    return state != "tainted", (
        f"3 s after its mount was declared dead, the job's read there and its group mate's write to a region gave {answers}; it exited with {status}, and the region is {state}")


main(test)
