#!/usr/bin/python3
# id: tenth-1
"""A region's blades are paused, within their class's patience, and the switch dies. A task then maps the region, sends no request,
and crashes. Its declaration waits until 20 s after the takeover, taints the region, and fails the task that uses it.

CONTROL=1 leaves out the takeover.
"""

import json
import os
import signal
import time

from harness import CONTROL, main, until
from regressions.history.area import FaultyRack


def listed(rack, kind, **wanted):
    """What `status` says of a part, a task or a region, or nothing if it has no answer just now."""
    done = rack.attempt("status", "--json")
    rows = json.loads(done.stdout)[kind] if done.returncode == 0 else []
    return next((row for row in rows if wanted.items() <= row.items()), {})


def scene():
    with FaultyRack("--processors", 1, "--memory", 2, "--storage", 0, "--pipelines", 1) as rack:
        find = lambda kind, key, **wanted: until(wanted, lambda: listed(rack, kind, **wanted).get(key), 60)
        attempt = lambda *argv: until(argv, lambda: rack.attempt(*argv).returncode == 0, 60)

        def export(name):
            """A refused export leaves no task, and one that started all the same is listed."""
            argv = ("export", "r", "--name", name, "--socket", rack.root / name)
            until(
                name,
                lambda: listed(rack, "tasks", name=name, state="running") or not rack.attempt(*argv).returncode,
                60,
            )
            return find("tasks", "pid", name=name, state="running")

        spec = rack.root / "spec.toml"
        spec.write_text('version = 1\n[class.output]\ntaintable = true\nsilence = "60s"\nlast_copy_grace = "60s"\n')
        attempt("fate", "apply", spec)
        create = ("region", "create", "r", "--size", "1MiB", "--fate", "output")
        until("the region", lambda: listed(rack, "regions", name="r") or not rack.attempt(*create).returncode, 60)
        export("user")
        find("parts", "pid", role="standby", state="live")
        switch = find("parts", "pid", role="active")
        blades = [find("parts", "pid", name=f"r0-mem{n}") for n in range(2)]
        try:
            for blade in blades:
                os.kill(blade, signal.SIGSTOP)
            if not CONTROL:
                os.kill(switch, signal.SIGKILL)
                until("the takeover", lambda: listed(rack, "parts", role="active").get("pid") not in (None, switch), 60)
            os.kill(export("late"), signal.SIGKILL)
            began = time.monotonic()
            find("tasks", "state", name="late", state="failed")
            waited = time.monotonic() - began
        finally:
            for blade in blades:
                os.kill(blade, signal.SIGCONT)
        state = find("regions", "state", name="r")
        return state == "tainted", f"the crash was declared after {waited:.0f} s, and the region is {state}"


main(scene)
