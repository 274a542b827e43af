"""`remove` must give up a storage blade that a cold start waits for, or refuse at once and name the way on.

The blade has one of a volume's two copies, and does not return after `down`. CONTROL=1 has the volume on the other blades."""
# id: ops-14 at 27a980e6

import time

from harness import CONTROL, Rack, main, until

SHAPE = "--processors", 2, "--memory", 2, "--storage", 3, "--pipelines", 1


def test():
    with Rack(*SHAPE) as rack:
        rack("volume", "create", "v", "--size", "8MiB", "--on", f"r0-disk0,r0-disk{1 if CONTROL else 2}")
        others = [it["name"] for it in rack.rows("parts") if it["name"] != "r0-disk2"]
        rack("down")
        rack.start(*others, check=False)
        held = lambda: rack.status()["racks"][0]["held"]
        until("the roll call", lambda: "waits for r0-disk2;" in (held() or ""))
        began = time.monotonic()
        done = rack.attempt("remove", "r0-disk2", timeout=90)
        seconds, last = time.monotonic() - began, (done.stdout + done.stderr).splitlines()[-1]
        return held() and seconds > 20, f"remove exited with {done.returncode} after {seconds:.0f} s ({last}); the rack waits: {bool(held())}"


main(test)
