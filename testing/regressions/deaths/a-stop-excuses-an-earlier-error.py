# id: fate-6 at 0ef09670
"""A job of class `tainted` with a `--volume` exits with 2, which must fail its group at once. The rack is not told while the volume's cache is
written, which a slow storage link stretches to 2 s here. A `fatewire stop` in that time makes the end clean: the group lives, and its output stays healthy.

With MODE=map the job writes the output itself. With CONTROL=1 nobody stops it.
"""
import subprocess
import time

from agents import program
from harness import CONTROL, MODE, Rack, has_exited, main, need, say, until

JOB = "printf half | dd of=own conv=notrunc status=none; head -c 40M /dev/urandom > work/scratch; echo $$; exit 2"


def test():
    clean = []
    with Rack("--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        rack("fabric", "--part", "r0-disk0", "--bandwidth", "20MB/s")
        for n in range(5):
            rack("region", "create", f"out{n}", "--size", "1MiB", "--fate", "tainted")
            rack("volume", "create", f"work{n}", "--size", "128MiB")
            if MODE != "map":
                mate = program(rack, "--group", f"g{n}", "--map", f"out{n}:out")
                need(mate("w out 0 1") == "1", "the mate could not write")
            run = "run", "--local", "16MiB", "--fate", "tainted", "--name", f"job{n}", "--volume", f"work{n}:work"
            tie = f"--map=out{n}:own" if MODE == "map" else f"--group=g{n}"
            job = rack.launch(*rack.argv(*run, tie, "--", "sh", "-c", JOB), cwd=rack.root, stdout=subprocess.PIPE)
            pid = int(job.stdout.readline())
            until("the program's exit", lambda pid=pid: has_exited(pid))
            time.sleep(0.7)
            states = lambda n=n: (rack.task(f"job{n}")["state"], rack.region(f"out{n}")["state"])
            before = states()
            if not CONTROL:
                rack.attempt("stop", f"job{n}")
            status = job.wait(30)
            time.sleep(0.5)
            say(f"0.7 s after the program's exit the task and the output were {before}; `run` gave {status}, and they are now {states()}")
            clean += [n] * (states()[1] != "tainted")
    return clean, f"{len(clean)} of 5 jobs that had exited with 2 before any stop ended cleanly, and tainted nothing"


main(test)
