"""Two batch jobs of 100 MiB pass work to each other through FIFOs, beside a third job, on one busy core and in a pool of 200 MiB.
With ranges they must do at least a quarter of the rounds that they do under fixed caps of their shares. CONTROL=1 has fixed caps both times.
MODE=streams joins them by their standard input and output.

The promises: "a task that stalls has about its share on average" (docs/pool.md), and in a short pool a batch job "can take up to twice as
long" as under a fixed cap of its share (docs/known-issues.md).
"""
# id: pool-13 at 27a980e6
# timing: it compares two rates

import os
import subprocess

from harness import CONTROL, MODE, main, need
from pooled import pooled_rack

SECONDS = 25


def start_pair(rack, cap, relay):
    if MODE != "streams":
        return [rack.run(cap, relay, "a", "b", SECONDS, "first"), rack.run(cap, relay, "b", "a", SECONDS)]
    (one_in, two_out), (two_in, one_out) = os.pipe(), os.pipe()
    words = rack.argv("run", "--local", cap, "--", relay, "-", "-", SECONDS)
    ends = [(one_in, one_out, ["first"]), (two_in, two_out, [])]
    return [rack.launch(*words, *more, stdin=read, stdout=write, stderr=subprocess.PIPE, text=True) for read, write, more in ends]


def rounds(cap):
    with pooled_rack("200MiB") as rack:
        relay, tenant = rack.build("relay.c"), rack.build("tenant.c")
        for name in "ab":
            os.mkfifo(rack.root / name)
        rack.launch("sh", "-c", "while :; do :; done")
        pair = start_pair(rack, cap, relay)
        rack.run(cap, tenant, 100, SECONDS + 60, 2)
        said = [run.communicate(timeout=SECONDS + 45) for run in pair]
        ends = [(run.returncode, output or errors) for run, (output, errors) in zip(pair, said, strict=True)]
        need(all(status == 0 for status, _ in ends), f"the jobs gave {ends}")
        return int(ends[0][1].split()[-1])


def test():
    os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
    fixed, pooled = rounds("64MiB"), rounds("64MiB" if CONTROL else "16MiB..")
    return pooled * 4 < fixed, f"the pair did {fixed} rounds under fixed caps, and then {pooled}"


main(test)
