"""A batch job with `--cpu-weight 1` has 540 MiB of a pool of 600, and the cores are busy. It gets a SIGTERM, and another task grows to 540 MiB.
The two together must stay within the pool. CONTROL=1 gives the job no weight, and MODE=killed sends its `run` a SIGKILL.

The promise (docs/pool.md): "Memory is granted only once its last holder has really given it back."
"""
# id: pool-12 at 27a980e6
# variants: MODE=killed

import os

from harness import CONTROL, MODE, main, need, wait
from pooled import grow, holder, pooled_rack, weighed


def test():
    with pooled_rack("600MiB") as rack, weighed(rack) as scale:
        for _ in range(4):
            job = holder(rack, "job", "16MiB..", "text", *["--cpu-weight", 1] * (not CONTROL))
            need(grow(job, 540) is None, "the job was ended")
            other = holder(rack, "other", "16MiB..", "text")
            spinners = [rack.launch("sh", "-c", "while :; do :; done") for _ in range(2 * len(os.sched_getaffinity(0)))]
            job.kill() if MODE == "killed" else job.terminate()
            need(grow(other, 540) is None, "the other task was ended")
            for process in *spinners, other, job:
                process.kill()
                process.wait()
            need(wait(lambda: scale.mib() < 20 and not rack.json("pool")["tasks"]), "the tasks did not end")
            if scale.peak > 660:
                break
        return scale.peak > 660, f"the tasks had {scale.peak} MiB in a pool of 600"


main(test)
