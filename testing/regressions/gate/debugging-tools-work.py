#!/usr/bin/env python3
"""AddressSanitizer passes a correct paged program and finds a leak, and strace and gdb attach to one.
`fatewire debug` then reads one of its remote pages."""

import subprocess
from pathlib import Path

from harness import finish, main, tracer_of
from regressions.gate.area import GateRack


def test():
    with GateRack() as rack:
        checked = rack.build("leaky.c", "-O0", "-fsanitize=address")
        clean, leaky = (finish(rack.run("16MiB", checked, scene), 120) for scene in ("clean", "leak"))
        run = rack.run("8MiB", rack.build("leaky.c", "-O0", "-g"), "wait")
        pid = run.stdout.readline().strip()
        strace = subprocess.Popen(["strace", "-e", "mmap", "-p", pid], stderr=subprocess.PIPE, text=True)
        traced = "".join(strace.stderr.readline() for _ in range(5))
        strace.terminate()
        strace.communicate()
        commands = ["-ex", "break checking", "-ex", "continue", "-ex", "backtrace"]
        debugged = finish(rack.run(None, "gdb", "-batch", "-p", pid, *commands), 120)[1]
        was_untraced = tracer_of(pid) == 0
        helped = rack.fw("debug", pid, "--", "-batch", *commands, "-ex", "print (int)data[4096]", check=False).stdout
        Path(rack.root, "go").touch()
        ended = finish(run, 60)
    outcomes = [
        (clean[0] == 0 and clean[1].endswith("right"), clean),
        (leaky[0] != 0 and "detected memory leaks" in leaky[1], leaky),
        (traced.count("mmap(NULL, 65536") == 4, traced),
        ("Breakpoint 1, checking" in debugged and "in main" in debugged, debugged),
        (was_untraced and "Breakpoint 1, checking" in helped and "$1 = 7" in helped, helped),
        (ended == (0, "right"), ended),
    ]
    faults = [seen for is_right, seen in outcomes if not is_right]
    return bool(faults), f"faults: {faults}"


main(test)
