#!/usr/bin/python3
"""A service names its host's mount by path. Other hosts are less busy, so it keeps starting where there is no such mount.

CONTROL=1 gives the tenant no user on those."""

import os

from harness import need, verdict
from regressions.operator.area import ROOT, wait
from regressions.operator.machines import three_machines

a, b, c = three_machines()
a("volume", "create", "data", "--size", "64MiB")
a("volume", "mount", "data", ROOT / "mnt", "--name", "mount", "--fate", "database", "--on", "a-r0-proc0")
a("run", "--detach", "--on", "a-r0-proc1", "--local", "8MiB", "--", "sleep", 100)
script = f"echo > {ROOT}/mnt/saved; echo > {ROOT}/started; exec sleep 100"
a("run", "--detach", "--name", "db", "--fate", "database", "--local", "8MiB", "--", "sh", "-c", script)
need(wait((ROOT / "started").exists), "the service did not start")
verdict(os.listdir(ROOT / "mnt"), f"it runs on {a.running('db')['processor']}, and the bare folder has {os.listdir(ROOT / 'mnt')}")
