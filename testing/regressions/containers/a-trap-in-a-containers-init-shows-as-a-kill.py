#!/usr/bin/env python3
"""A container's first process meets a fault. Its status must name that signal, as with runc."""

import signal

from harness import expect
from regressions.containers.area import play


def scene(yard, _):
    for fault in signal.SIGILL, signal.SIGFPE, signal.SIGBUS, signal.SIGTRAP:
        bundle = yard.bundle("box", "filler", str(fault.value))
        expect(f"its status after {fault.name}", yard.call(yard.runtime, "run", "-b", bundle, "box")[0], 128 + fault)
        yard.await_end("box", "failed")


play(scene)
