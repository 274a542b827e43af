"""Three hundred busy jobs get SIGSTOP, 20 at a time. Each `run` is woken by its timer, and must stop again, as its shell expects.
With CONTROL=1 they take turns, and are fewer."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, PagingRack, main, need, read_proc, wait


def stays_awake(rack, nth):
    script = 'echo > "$0"; while :; do :; done'
    job = rack.run("64MiB", "sh", "-c", script, mark := rack.path(f"began{nth}"), process_group=0)
    need(wait(lambda: os.path.exists(mark), 120, 0.005), "a job did not start")
    os.killpg(job.pid, signal.SIGSTOP)
    time.sleep(1)
    has_stopped = wait(lambda: "State:\tT" in read_proc(job.pid, "status"), 30, 0.01)
    os.killpg(job.pid, signal.SIGKILL)
    job.wait()
    return not has_stopped


def test():
    with PagingRack() as rack, ThreadPoolExecutor(1 if CONTROL else 20) as pool:
        awake = sum(pool.map(lambda nth: stays_awake(rack, nth), range(5 if CONTROL else 300)))
    return awake, f"{awake} runs stayed awake"


main(test)
