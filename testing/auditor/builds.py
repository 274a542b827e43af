"""Runs a build whose short jobs do not fit in the cap together, so that they take turns, while parts fail."""

import itertools
import random
import sys
import time

from .rack import PROCESSORS, AuditRack, Program
from .scorecard import Scorecard
from .storm import inject_faults

# Some jobs hold a lock that the others need, and the driver stops or kills some.
JOB = """
import fcntl, os, random, sys, zlib
if random.random() < 0.3:
    fcntl.flock(lock := open(sys.argv[1], "w"), fcntl.LOCK_EX)
blocks = [os.urandom(random.randrange(8000)).ljust(8000, b"x") for _ in range(1500)]
sums = list(map(zlib.crc32, blocks))
for at in random.choices(range(len(blocks)), k=6000):
    if zlib.crc32(blocks[at]) != sums[at]:
        sys.exit(3)
    blocks[at] = blocks[at][::-1]
    sums[at] = zlib.crc32(blocks[at])
"""
DRIVER = """
import random, select, signal, subprocess, sys, time
while not select.select([0], [], [], 0)[0]:
    began = time.time_ns()
    jobs = [subprocess.Popen([sys.executable, "-IS", "-c", *sys.argv[1:]]) for _ in range(6)]
    time.sleep(random.random())
    paused, ended = random.sample(jobs, 2)
    paused.send_signal(signal.SIGSTOP)
    ended.send_signal(number := random.choice([signal.SIGKILL, signal.SIGTERM]))
    time.sleep(0.2)
    paused.send_signal(signal.SIGCONT)
    wrong = [it.returncode for it in jobs if it.wait() not in (0, -number * (it is ended))]
    print(f"WRONG {wrong}" if wrong else f"ok {began}", flush=True)
"""


def play(rack: AuditRack, score: Scorecard, draw: random.Random, seconds: float) -> None:
    deadline = time.monotonic() + seconds
    command = [sys.executable, "-I", "-c", DRIVER, JOB, str(rack.folder / "lock")]
    for kind in itertools.cycle(["memory", "active", "memory", "processor"]):
        if not rack.programs or rack.programs[-1].process.poll() is not None:
            Program(rack, f"build{len(rack.programs)}", "--on", draw.choice(PROCESSORS), command=command, local="40MiB")
        build = rack.programs[-1]
        score.check("10", build.progresses(), f"{build.name} did not resume")
        if time.monotonic() > deadline:
            break
        time.sleep(draw.random())
        inject_faults(rack, score, draw, [kind], rack.rows("tasks")[build.name]["blades"] or ["r0-mem0"])
    for build in rack.programs:
        build.judge(score, rack.deaths())
        causes = [event["part"] for event in rack.events("declared") if build.name in event["tasks"]]
        score.check("7", set(causes) <= set(PROCESSORS), f"{build.name} died with {causes}")
        score.seen["rounds of builds"] += len(build.rounds())
