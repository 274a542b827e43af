# id: library-14 at 0ef09670
"""A restarting service and its mount come back after their host has been cut off for a while.

Hosts a and c each mount a volume of their own at one path, and each runs a service there. On b the path is free. Host c is
unplugged for 3 s. CONTROL=1 gives the two mounts different paths."""

import time

from harness import CONTROL, need, sh, verdict, wait
from regressions.operator.area import ROOT
from regressions.operator.machines import three_machines

a, b, c = three_machines()
a("tenant", "user", "default", "root")
for name, host in {"a": a, "c": c}.items():
    folder = ROOT / (f"data-{name}" if CONTROL else "data")
    folder.mkdir(exist_ok=True)
    host("volume", "create", f"v{name}", "--size", "64MiB")
    host("volume", "mount", f"v{name}", folder, "--fate", "database")
    options = "--detach", "--name", f"db-{name}", "--fate", "database", "--local", "16MiB"
    host("run", *options, "--", "sh", "-c", f"date >> {folder}/starts; touch began-{name}; exec sleep 1000")
    need(wait((ROOT / f"began-{name}").exists), "the service's start")
time.sleep(0.5)
sh("ip", "link", "set", c.link, "nomaster")
time.sleep(3)
sh("ip", "link", "set", c.link, "master", "br0")
need(wait(lambda: all(it["state"] == "live" for it in b.status()["parts"])), "host c's return")
runs = wait(lambda: b.running("db-c"), 35, 0.5)
report = [line for line in b("status").splitlines() if "rack 0" in line or "wait" in line][:3]
starts = [line.split("  ")[-1] for line in b("events").splitlines() if "starts again" in line]
verdict(not runs, f"35 s after its host returned, db-c {'runs' if runs else 'is down'}: {report}; {starts[-1:]}")
