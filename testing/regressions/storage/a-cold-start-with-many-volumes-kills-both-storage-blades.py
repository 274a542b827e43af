"""After `down` and `up`, sound storage blades with many volumes on spinning disks are not declared dead.

Each `fdatasync` takes 15 ms from the `up` on, and two pipelines have 3,000 small volumes. CONTROL=1 has the same disks and 100 volumes.
"""

import subprocess
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, Rack, main, until, wait

VOLUMES = 100 if CONTROL else 3000


def test():
    with Rack("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 2) as rack:

        def serving():
            return sum(it["state"] == "healthy" for it in rack.rows("volumes"))

        def deaths():
            causes = (it["cause"] for it in rack.events() if it["event"] == "declared")
            return [cause for cause in causes if "storage blade" in cause and "silent" in cause]

        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda nth: rack("volume", "create", f"v{nth}", "--size", "1MiB"), range(VOLUMES)))
        until("the volumes to open", lambda: serving() == VOLUMES, 120, 0.5)
        rack("down")
        slow = {**rack.env, "LD_PRELOAD": str(rack.build("slow_sync.c", "-shared", "-fPIC"))}
        rack.launch(*rack.argv("up", "--detach"), env=slow, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        until("the controller", lambda: rack.attempt("events").returncode == 0, 60, 0.5)
        wait(lambda: deaths() or serving() == VOLUMES, 45, 1)
        dead, count = deaths(), serving()
        rack.kill("r0-disk0", "r0-disk1")
        return dead, f"{count} of {VOLUMES} volumes are healthy; deaths: {dead}"


main(test)
