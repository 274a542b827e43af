# id: fate-3 at 0ef09670
"""Two tasks of one group end together. One has unmapped a source that was tainted since, so it fails at its end. Its mate, which
ends 20 ms later, ends cleanly, and its output stays healthy. With CONTROL=1 the mate ends 2 s later.
"""
import time

from agents import declared, library, program
from harness import CONTROL, Rack, main, need, say, until


def test():
    clean = []
    with Rack("--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        for n in range(3):
            source, left, right = regions = [f"{it}{n}" for it in ("source", "left", "right")]
            for region in regions:
                rack("region", "create", region, "--size", "1MiB", "--fate", "tainted")
            writer = program(rack, "--fate", "tainted", "--map", f"{source}:source")
            first = library(rack, f"first{n}", "tainted", f"query{n}", source, left)
            mate = program(rack, "--name", f"mate{n}", "--fate", "tainted", "--group", f"query{n}", "--map", f"{right}:right")
            answers = writer("w source 0 666"), first("r", source, 0), first("u", source), first("w", left, 0, 666), mate("w right 0 666")
            need(answers == ("666", "666", "0", "666", "666"), f"the tasks gave {answers}")
            writer.tell("c")
            until("the taint", lambda source=source: rack.region(source)["state"] == "tainted")
            first.tell("x 0")
            time.sleep(2 if CONTROL else 0.02)
            mate.tell("x 0")
            closed, status = first.line(20), mate.process.wait(20)
            until("the first task's declaration", lambda n=n: declared(rack, f"first{n}"))
            time.sleep(1)
            states = [rack.region(it)["state"] for it in (left, right)]
            say(f"close gave {closed}; the mate exited with {status}; their outputs are {states}")
            clean += [n] * (states[1] != "tainted")
    return clean, f"{len(clean)} of 3 tasks ended cleanly although an earlier end in their group was a failure"


main(test)
