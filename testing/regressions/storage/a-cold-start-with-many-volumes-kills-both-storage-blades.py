"""After `down` and `up`, sound storage blades with many volumes on spinning disks are not declared dead.

Each `fdatasync` takes 15 ms from the `up` on, and two pipelines have 3,000 small volumes. CONTROL=1 has the same disks and 100 volumes.

Promise 10 says that an ordinary restart needs no operator. After a cold start the switch stamps a new term on every extent at
once. A blade syncs twice for each stamp, and sends none of its answers until it has handled all the frames of one read.
After 20 s without a word the switch declares both blades dead, and their restart begins the same again.
"""
# expected to fail: After `down` and `up`, storage blades on spinning disks with over about 1,200 extents on each pipeline are declared dead again and again, and no volume serves for minutes.

import subprocess
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, Rack, main, until, wait

VOLUMES = 100 if CONTROL else 3000
SLOW_DISK = "-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_enter=15000"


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
        tracer = "strace", "-f", "--seccomp-bpf", "-o", "/dev/null", *SLOW_DISK
        rack.launch(*tracer, *rack.argv("up", "--detach"), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        until("the controller", lambda: rack.attempt("events").returncode == 0, 60, 0.5)
        wait(lambda: deaths() or serving() == VOLUMES, 45, 1)
        dead, count = deaths(), serving()
        rack.kill("r0-disk0", "r0-disk1")
        return dead, f"{count} of {VOLUMES} volumes are healthy; deaths: {dead}"


main(test)
