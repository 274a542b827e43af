#!/usr/bin/env python3
# id: resume-3
"""`run` turns a seccomp filter's kills into traps, and a program that handles SIGSYS can tell.

If the thread that is killed blocks signals, the kernel resets the handler, and the whole process dies of its next trap.
If a thread makes the call while another installs the filter with TSYNC, the handler runs and the thread lives on.
CONTROL=1 blocks no signal, and installs the filter before the threads start.
"""

from harness import CONTROL, PagingRack, SetUpFailed, main
from regressions.tracer.area import play


def test():
    with PagingRack() as rack:
        program, names = rack.build("sandboxed.c"), ["blocked", "synchronised"]
        if any(play(rack, program, name, "kill", None) for name in names):
            raise SetUpFailed("a scene is wrong natively")
        wrong = [name for name in names if play(rack, program, name, "none" if CONTROL else "kill")]
        return bool(wrong), f"scenes that did not end as they do natively: {wrong}"


main(test)
