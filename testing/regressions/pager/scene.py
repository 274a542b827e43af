"""Runs one scene of scenes.c natively, and then under `fatewire run`."""

import resource
import subprocess

from harness import CONTROL, PagingRack, main, need

RIGHT = 0, "right"
WAY = "control" if CONTROL else "trigger"

# A process that may dump core would be traced.
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))


def start(rack, cap, *command, **more):
    output = open(rack.path(f"output{len(rack.started)}"), "w")  # noqa: SIM115
    process = rack.run(cap, *command, stdout=output, stderr=output, **more)
    process.said = lambda: " ".join(open(output.name).read().split())  # noqa: SIM115
    return process


def end_of(process, seconds):
    try:
        return process.wait(seconds), process.said()
    except subprocess.TimeoutExpired:
        return f"not ended after {seconds} s", process.said()


def play(scene, seconds=30, may_say_more=False):
    """With `may_say_more`, `run` may print a reason as long as the program is right."""

    def test():
        with PagingRack() as rack:
            command = rack.build("scenes.c"), scene, WAY
            need((end := end_of(start(rack, None, "env", "NATIVE=1", *command), 30)) == RIGHT, f"natively it gives {end}")
            status, said = end_of(start(rack, "8MiB", *command), seconds)
        is_right = (status, said) == RIGHT or (may_say_more and status == 0 and said.endswith("right"))
        is_refused = status == 2 and "set-up failed: !prctl" in said
        need(status not in (2, 125) or is_refused, said)
        return not (is_right or is_refused), f"status: {status}; output: {said!r}"

    main(test)
