# id: control-9 at 0ef09670
"""`run --detach` without `--on` starts its task while another processor blade is being drained, as `restart` does.

CONTROL=1 drains nothing.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, Rack, main
from old_logs import SMALL


def test():
    with Rack(*SMALL) as rack, ThreadPoolExecutor(4) as pool:
        jobs = [pool.submit(rack.attempt, "run", "--detach", "--local", "16MiB", "--", "true") for _ in range(200)]
        drains = 0
        while not CONTROL and not jobs[-1].done():
            time.sleep(0.2)
            rack("drain", "r0-proc0")
            rack("undrain", "r0-proc0")
            drains += 1
        refused = [job.result().stderr.strip() for job in jobs if "drained" in job.result().stderr]
        return refused, f"{drains} drains of one blade of two refused {len(refused)} of 200 jobs: {refused[:1]}"


main(test)
