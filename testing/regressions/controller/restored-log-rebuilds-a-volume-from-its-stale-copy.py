#!/usr/bin/python3
# id: final-3
# variants: MODE=late
"""One of a volume's blades is cut off, and misses an election and a flushed write. The logs then go back to a backup.
The volume's later copy is rebuilt from the stale one, under `healthy`.

With MODE=late a firewall holds back the current blade's dials, so the new switch reaches it before the replicas do.
CONTROL=1 keeps the current logs.
"""

import json
import os
import subprocess
import time

from harness import CONTROL, SetUpFailed, main
from harness.disks import connect, read, write
from regressions.controller.area import Hosts, until, wait

OLD, NEW = (word * 512 * 64 for word in (b"old data", b"new data"))
REPLICAS = ("ctl0", "ctl1", "ctl2")
SHARES = {
    "a": f"controllers = {json.dumps(REPLICAS)}\nracks.0 = {{ switches = 2, processors = 1, memory = 1 }}",
    "b": "racks.0 = { storage = 1 }",
    "c": "racks.0 = { storage = 1 }",
}


def access(host, act, seconds):
    """Exports the volume until `act` gives something for the handle, or the time is up."""
    import nbd

    def once():
        task = f"x{time.monotonic_ns()}"
        if not (export := host.report("export", "v", "--name", task)):
            return None
        try:
            return act(connect(export["uris"][0]))
        except nbd.Error:
            return None
        finally:
            host.attempt("stop", task)

    return wait(once, seconds)


def store(host, data):
    if not access(host, lambda handle: write(handle, data, seconds=30, flush=True), 90):
        raise SetUpFailed("a write failed")


def test():
    with Hosts(SHARES) as hosts:
        a = hosts["a"]
        state = lambda: next((it["state"] for it in a.status()["volumes"]), None)
        disks = lambda: sum(it["kind"] == "storage" and it["state"] == "live" for it in a.status()["parts"])
        until("both blades", lambda: a.serving() and disks() == 2, 60)
        until("the volume", lambda: a.attempt("volume", "create", "v", "--size", "8MiB").returncode == 0 or state(), 60)
        store(a, OLD)
        until("the replicas", lambda: a.settled(3) and len({it["applied"] for it in a.replicas().values()}) == 1, 60)
        a.kill(*REPLICAS)
        logs = {name: a.log_file(name).read_bytes() for name in REPLICAS}
        hosts.cut("b", "a")
        a.attempt("start", *REPLICAS)
        until("the rack to serve", a.serving, 60)
        time.sleep(2)  # The blade on c hears of the new leader.
        store(a, NEW)
        hosts.cut_power("a")
        for name in () if CONTROL else REPLICAS:
            a.log_file(name).write_bytes(logs[name])
        subprocess.run([*a.prefix, "ss", "--kill", "--tcp"], capture_output=True, check=False)
        hosts.heal()
        if is_late := os.environ.get("MODE") == "late":
            dials = f"ip saddr {hosts.address['c']} tcp flags == syn drop;"
            hosts.nft("a", f"table ip cut {{ chain i {{ type filter hook input priority 0; {dials} }}; }}")
        hosts.up("a")
        until("the rack to serve", a.serving, 60)
        if is_late:
            time.sleep(3)
            hosts.heal()
        a.accept_loss()
        got = access(a, lambda handle: read(handle, len(NEW), seconds=10), 30)
        old = got.count(OLD[:4096]) if got else 0
        return old > 0, f"the volume is {state()}, and " + (f"{old} of 64 flushed pages are old" if got else "is not served")


main(test)
