#!/usr/bin/python3
# id: history-3
"""A standby that has been declared dead and replaced keeps granting leases, so two switches serve at once, with no time limit.

Hosts a and b have the switches, and a also has a processor and a memory blade. Host c has the controller and the rest.
A firewall cuts a and b off from c. To get service back, the operator gives host b a spare machine's address, and runs `up` there.
The new switch takes over, and declares a's parts and task dead. A task on c overwrites a page. The dead task goes on reading the old value.
If `up` refuses, the operator does as it says: turns the old host off, declares its switch dead, and runs `up` again.
CONTROL=1 also kills the old host b, as if it had really died. Needs root, for network namespaces.
"""

import json
import signal
import time

import nbd
from harness import CONTROL, main, signal_host, until
from regressions.history.area import Hosts


def scene():
    shares = {
        "a": "switches = 1, processors = 1, memory = 1",
        "b": "switches = 1",
        "c": "processors = 1, memory = 2, storage = 1",
    }
    with Hosts(shares, {"c": ["ctl0", "ctl1", "ctl2"]}, "c", spares=["spare"]) as rack:
        if rack.part("active")["host"] != "a":
            rack("drain", "b-r0-switch0"), rack("undrain", "b-r0-switch0")
        until(
            "both switches",
            lambda: all(p["state"] == "live" for p in rack.status()["parts"]) and rack.part("active")["host"] == "a",
        )
        rack("region", "create", "r", "--size", "1MiB")
        doomed, survivor = nbd.NBD(), nbd.NBD()
        for client, name, host in ((doomed, "doomed", "a"), (survivor, "survivor", "c")):
            client.connect_uri(
                json.loads(
                    rack[host](
                        "export",
                        "r",
                        "--json",
                        "--name",
                        name,
                        "--on",
                        f"{host}-r0-proc0",
                        "--socket",
                        rack.root / name,
                    )
                )["uris"][0]
            )
        survivor.pwrite(b"OLD!" * 1024, 0)
        assert doomed.pread(4, 0) == b"OLD!"
        time.sleep(1)
        for host in "ab":
            for other in ("c", "spare"):
                rack.drop(host, other), rack.drop(other, host)
        if CONTROL:
            signal_host("b", signal.SIGKILL)
        time.sleep(2)
        rack.address["b"] = rack.address["spare"]
        rack.write_topology()
        up = lambda: rack["spare"].attempt(
            "up", "--detach", "--topology", rack.root / "topology.toml", "--host", "b"
        )
        said = up()
        if "fatewire declare-dead b-r0-switch0" in said.stderr:
            signal_host("b", signal.SIGKILL)
            rack("declare-dead", "b-r0-switch0")
            up()
        deaths = lambda: [e for e in rack.events() if e["event"] == "declared" and "doomed" in e["tasks"]]
        death = until("the declaration", deaths, 20)[0]
        survivor.pwrite(b"NEW!" * 1024, 0)
        assert survivor.pread(4, 0) == b"NEW!"
        stale, last = 0, None
        while stale < 20:
            buffer, deadline = nbd.Buffer(4), time.monotonic() + 3
            try:
                cookie = doomed.aio_pread(buffer, 0)
                while not doomed.aio_command_completed(cookie):
                    doomed.poll(20)
                    if time.monotonic() > deadline:
                        raise TimeoutError
            except (nbd.Error, TimeoutError):
                break
            stale, last = stale + 1, (bytes(buffer.to_bytearray()).decode(), (time.time_ns() - death["unix_ns"]) / 1e9)
            time.sleep(0.5)
        if not stale:
            return False, "the dead task's read was not acknowledged"
        return (
            True,
            f"{stale} reads begun after the task's declaration, and after NEW! was acknowledged, were answered; the last with {last[0]} {last[1]:.1f} s after it",
        )


main(scene)
