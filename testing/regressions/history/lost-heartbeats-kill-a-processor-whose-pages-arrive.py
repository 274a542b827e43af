#!/usr/bin/python3
# timing: the reader must not pause for a second
"""A processor blade's heartbeats are lost for 2 s, as on a full network, while its relay carries requests. No standby can
speak for it. Needs root. CONTROL=1 loses nothing.
"""

import subprocess
import time

from harness import CONTROL, inside, main
from harness.disks import connect, timed
from regressions.history.area import Hosts, told


def scene():
    with Hosts({"a": "switches = 1, memory = 2", "c": "processors = 1"}, {"a": ["ctl0"]}, "c") as rack:
        switch = rack.part("active")["address"]
        listing = [*inside("c"), "ss", "-Htn", "state", "established", "dst", switch]
        [link] = subprocess.check_output(listing, text=True).splitlines()
        port = link.split()[2].split(":")[1]
        rack("region", "create", "r", "--size", "1MiB")
        # The first tasks on a processor blade do not use its relay.
        exports = [rack.export("r", "--name", f"e{n}", "--socket", rack.root / f"s{n}")[0] for n in range(10)]
        client = connect(exports[-1])
        if not CONTROL:
            rack.hold_up("c", "a", [port])
        end, error = time.monotonic() + 2, None
        while not error and time.monotonic() < end:
            _, error = timed(lambda: client.pread(4096, 0))
            time.sleep(0.01)
        declared = told(rack, "declared")
        return bool(error or declared), f"error: {error}; declared: {declared}"


main(scene)
