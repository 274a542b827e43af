# id: fate-1 at 0ef09670
# variants: MODE=map
"""A program uses another rack's mount, whose processor blade is cut off. The mount is declared dead. The program, whose own rack is
well, gets no notice, has its writes acknowledged, and ends cleanly. With CONTROL=1 the mount is in the program's rack.

MODE=pause pauses the blade instead. MODE=map stays within one rack: the program's class is `independent`, and its `--map` path is on the mount.
"""
import time

from agents import declared, program
from harness import CONTROL, MODE, Rack, main, need, until


def test():
    home = 1 if CONTROL or MODE == "map" else 0
    fate, out = ("independent", "mnt/out") if MODE == "map" and not CONTROL else ("tainted", "out")
    with Rack("--racks", 2, "--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        rack("--rack", home, "volume", "create", "data", "--size", "32MiB")
        rack("volume", "mount", "data", rack.path("mnt"), "--name", "mount", "--on", f"r{home}-proc0")
        rack("--rack", 1, "region", "create", "out", "--size", "1MiB", "--fate", "tainted")
        job = program(rack, "--name", "job", "--on", "r1-proc1", "--fate", fate, "--map", f"out:{out}")
        if (answer := job("w mnt/file 0 1")).startswith("error"):
            return False, f"the program was refused the mount: {answer}"
        need((job("f mnt/file"), job("w", out, 0, 1)) == ("0", "1"), "the job could not write")
        foretold = "job" in rack("--rack", home, "what-if", "--task", "mount")
        player = rack.inject(f"0s {'pause' if MODE == 'pause' else 'cut'} r{home}-proc0 for 8s")
        acknowledged, began = [], time.time()
        while (sent := time.time()) < began + 6 and job("w", out, 0, 2) == "2":
            acknowledged.append(sent)
            time.sleep(0.002)
        job.tell("x 0")
        status = job.process.wait(30)
        player.wait(30)
        death = until("the mount's declaration", lambda: declared(rack, "mount"))
        time.sleep(1)
        late, state = [at - death for at in acknowledged if at > death + 0.05], rack.region("out")["state"]
    return late or state != "tainted", (
        f"{len(late)} writes that began over 50 ms after the mount's declaration were acknowledged, the last at {max(late, default=0):.2f} s; "
        f"the job exited with {status}, and its output is {state} (what-if named the job: {foretold})")


main(test)
