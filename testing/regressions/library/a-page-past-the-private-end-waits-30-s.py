# id: library-10 at 0ef09670
"""A range outside the region gives `Invalid`.

A pipelined read is for the first page past the end of the task's private region. CONTROL=1 does the same in a named region."""

import time

from clients import Client
from harness import CONTROL, Rack, main


def test():
    with Rack("--processors", 1, "--memory", 2, "--pipelines", 2) as rack:
        rack("region", "create", "named", "--size", "1MiB")
        client = Client(rack)
        client.must("open a private=1048576 maps=named")
        began, answer = time.monotonic(), client(f"submit a a.{'named' if CONTROL else 'private'} read 256 0 1")
        answer = client("drain a") if answer == "ok" else answer
        return "Invalid" not in answer, f"after {time.monotonic() - began:.0f} s: {answer}"


main(test)
