# id: fate-5 at 0ef09670
"""A library task with a spill file of 2 GiB is killed half-way. Its pipe to a group mate closes at once, and the kernel frees the file before it
closes the task's older socket. Meanwhile the mate sees the end of its input, exits with 0 and ends cleanly. Its half-written output stays healthy.

With CONTROL=1 the spill file is empty. SPILL_MIB sets another size.
"""
import os
import time

from agents import declared, library
from harness import CONTROL, Rack, main, need, say, until


def test():
    clean, size = [], 0 if CONTROL else os.environ.get("SPILL_MIB", "2048")
    with Rack("--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        os.mkfifo(rack.path("pipe"))
        for n in range(3):
            rack("region", "create", f"out{n}", "--size", "1MiB", "--fate", "tainted")
            run, out = ("run", "--local", "16MiB", "--fate", "tainted"), ("--map", f"out{n}:out", "--")
            consumer = rack.launch(*rack.argv(*run, "--group", f"g{n}", *out, "dd", "if=pipe", "of=out", "conv=notrunc", "status=none"), cwd=rack.root)
            producer = library(rack, f"producer{n}", "tainted", f"g{n}")
            need((producer("s spill", size, seconds=30), producer("o pipe")) == ("0", "0"), "the producer did not start its work")
            killed = time.time()
            producer.process.kill()
            status, ended = consumer.wait(30), time.time()
            death = until("the declaration", lambda n=n: declared(rack, f"producer{n}"))
            time.sleep(0.5)
            state, read = rack.region(f"out{n}")["state"], rack.attempt(*run, *out, "head", "-c4", "out", cwd=rack.root).stdout
            say(f"the consumer gave {status} after {ended - killed:.2f} s, and the producer was declared after {death - killed:.2f} s; the output is {state}, and reads {read!r}")
            clean += [n] * (status == 0 or read == "half")
    return clean, f"{len(clean)} of 3 consumers ended cleanly on the half input of a group mate that had been killed"


main(test)
