#!/usr/bin/env python3
# id: leases-6
# both ways: each keeps its own list of processes
# timing: it times signals to within 50 ms
"""In a program with four processes, one sometimes gets its class's signal 50 ms after the others.

Twenty such programs fail with a group mate, round after round. A round counts if nine in ten processes have their
signal within 30 ms of the declaration, and another only after 55 ms. CONTROL=1 runs programs of one process.
"""

import subprocess
import time

from harness import CONTROL, main
from regressions.fate.area import FateRack, declared

SOURCE = r"""
#include <signal.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>
static void note(int _) {
    struct timespec t;
    clock_gettime(CLOCK_REALTIME, &t);
    dprintf(1, "%ld%09ld\n", (long)t.tv_sec, t.tv_nsec);
}
int main(int count, char **_) {
    signal(SIGTERM, note);
    if (count > 1) fork(), fork();
    dprintf(1, "ready\n");
    for (;;) pause();
}
"""


def test():
    late, rounds, deadline = [], 0, time.monotonic() + 35
    with FateRack('[class.polite]\nsignal = "SIGTERM"\ngrace = "200ms"\n') as rack:
        subprocess.run(["cc", "-xc", "-o", rack.path("note"), "-"], input=SOURCE, text=True, check=True)
        program = [rack.path("note")] + ([] if CONTROL else ["fork"])
        while len(late) < 2 and time.monotonic() < deadline:
            rounds += 1
            argv = ["run", "--local", "8MiB", "--fate", "polite", "--group", f"g{rounds}", "--name"]
            pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
            runs = [rack.spawn(*argv, f"t{rounds}-{n}", "--", *program, **pipes) for n in range(20)]
            for run in runs * (1 if CONTROL else 4):
                run.stdout.readline()
            runs.pop().kill()
            heard = sorted(int(word) for run in runs for word in run.communicate(timeout=20)[0].split())
            when = declared(rack, f"t{rounds}-0")
            times = [round((at - when) / 1e6) for at in heard]
            if times and times[len(times) * 9 // 10] < 30 and times[-1] > 55:
                late.append(times[-3:])
    return len(late) >= 2, f"the last three signals, in ms, in {len(late)} of {rounds} rounds: {late}"


main(test)
