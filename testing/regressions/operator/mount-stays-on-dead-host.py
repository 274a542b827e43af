#!/usr/bin/python3
# variants: MODE=down
"""A restarting mount and the service that uses it must leave their dead host together, since the tenant has a user everywhere.

With MODE=down the host is stopped in order, and the mount must then wait for it. CONTROL=1 kills nothing."""

from harness import CONTROL, MODE, need, verdict
from regressions.operator.area import ROOT, wait
from regressions.operator.machines import three_machines

a, b, c = three_machines()
log = ROOT / "mnt/log"
a("volume", "create", "data", "--size", "64MiB")
a("volume", "mount", "data", ROOT / "mnt", "--name", "mount", "--fate", "database")
script = f"echo start >> {log}; sync -f {log}; cp {log} {ROOT}/seen; exec sleep 100"
a("run", "--detach", "--name", "db", "--fate", "database", "--local", "8MiB", "--on", "a-r0-proc1", "--", "sh", "-c", script)
starts = lambda: (ROOT / "seen").read_text().count("start") if (ROOT / "seen").exists() else 0
need(wait(starts), "the service did not start")
if CONTROL:
    verdict(False, "nothing was killed")
if MODE == "down":
    a("down")
    need(wait(lambda: all(it["state"] == "dead" for it in b.status()["parts"] if it["name"].startswith("a-"))), "down")
    waiting = [it["cause"] for it in b.status()["racks"][0]["services_down"] if it["name"] == "mount"]
    verdict(waiting != ["it waits for a processor blade on host a"], f"of the mount, `status` says {waiting}")
a.die()
wait(lambda: starts() > 1, 20)
verdict(starts() != 2 or log.exists(), f"the volume shows {starts()} starts; {b('status').splitlines()[0]}")
