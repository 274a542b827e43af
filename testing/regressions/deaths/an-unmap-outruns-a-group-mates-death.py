# id: fate-8 at 0ef09670
"""A producer's processor blade is killed, so its pipe closes. A library task of its group takes that for the end of its input, unmaps its
half-written output and closes. The close fails with the group, as it must. But the unmap did not wait for the group, and the output stays healthy.

With CONTROL=1 the task closes without unmapping.
"""
import time

from agents import library, program
from harness import CONTROL, Rack, main, need


def test():
    with Rack("--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        rack("region", "create", "out", "--size", "1MiB", "--fate", "tainted")
        producer = program(rack, "--on", "r0-proc0", "--group", "pair")
        consumer = library(rack, "consumer", "tainted", "pair", "out", on="r0-proc1")
        need(consumer("w out 0 666") == "666", "the consumer could not write")
        foretold = rack.json("what-if", "r0-proc0")["regions"]
        rack.kill("r0-proc0")
        need(producer.line(10) == "", "the producer's pipe did not close")
        unmapped, closed = CONTROL or consumer("u out"), consumer("x 0")
        time.sleep(1)
        state, read = rack.region("out")["state"], program(rack, "--on", "r0-proc1", "--fate", "tainted", "--map", "out:out")("r out 0")
    return state != "tainted", f"what-if named {foretold}; unmap gave {unmapped} and close {closed}; the output is {state}, and reads {read}"


main(test)
