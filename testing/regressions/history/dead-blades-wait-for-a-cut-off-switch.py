#!/usr/bin/python3
# id: verdict-1
"""A host is cut off, and its storage blades are declared dead. The cut heals, except towards the active switch.

The blades reach the controller and the standby, so a takeover would bring their volume back. But they restart only
when the active switch answers them, and nobody takes over for a dead blade. CONTROL=1 heals the whole cut. Needs root.
"""


import subprocess

from harness import CONTROL, inside, main, until
from harness.disks import connect, timed
from regressions.history.area import Hosts


def scene():
    shares = {
        "a": "switches = 1",
        "b": "switches = 1",
        "c": "processors = 1, memory = 2",
        "d": "storage = 2",
    }
    with Hosts(shares, {"a": ["ctl0"], "b": ["ctl1"], "c": ["ctl2"]}, "c") as rack:
        rack("volume", "create", "v", "--size", "16MiB")
        client = connect(rack.export("v", "--name", "e", "--socket", rack.root / "s")[0])
        client.pwrite(b"kept" * 1024, 0)
        client.flush()

        def disks():
            return [part["state"] for part in rack.status()["parts"] if part["kind"] == "storage"]

        for host in "abc":
            rack.drop(host, "d")
        until("the blades' deaths", lambda: disks() == ["dead", "dead"])
        active = rack.part("active")
        if CONTROL:
            rack.heal()
        else:
            for host in set("abc") - {active["host"]}:
                subprocess.run([*inside("d"), "nft", f"flush chain ip cut from_{host}"], check=True)
        seconds, error = timed(lambda: client.pread(4096, 0))
        return error is not None, (
            f"the read took {seconds:.1f} s, with error {error}; the blades are {disks()}; "
            f"{active['name']} was active, and {rack.part('active')['name']} is"
        )


main(scene)
