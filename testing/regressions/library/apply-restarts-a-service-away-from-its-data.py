# id: library-15 at 0ef09670
# variants: MODE=moved
"""A service that has used a mount starts only where that is, so it never runs without its confirmed commits.

A tenant's file has a SQLite service, whose database is on a restarting `volume mount` of host c. The mount's host also runs
two other programs. The file is changed, and applied on host b. In MODE=moved it is applied on c as before, but c has been
unplugged for 3 s, so the mount has moved. CONTROL=1 applies it on c, with no fault. An `apply` that refuses is fine."""

import os
import sys
import time

from harness import CONTROL, MODE, need, say, sh, verdict, wait
from ledger import PROGRAM
from regressions.operator.area import ROOT
from regressions.operator.machines import three_machines

a, b, c = three_machines()
file, record = ROOT / "tenant.toml", ROOT / "db.record"


def apply(host, release):
    file.write_text(
        f"tenant = 'default'\n[service.db]\ncommand = ['{sys.executable}', '{PROGRAM}', 'db', '{ROOT}/data']\n"
        f"local = '32MiB'\nfate = 'database'\nenvironment = {{ RELEASE = '{release}' }}\n"
    )
    return host.show("apply", file).returncode


def noted(what, since=0):
    lines = map(str.split, record.read_text().splitlines() if record.exists() else [])
    return [int(it[3]) for it in lines if it[2:3] == [what] and float(it[1]) > since]


(ROOT / "data").mkdir()
c("tenant", "user", "default", "root")
c("volume", "create", "v", "--size", "128MiB")
c("volume", "mount", "v", ROOT / "data", "--fate", "database")
need(apply(c, 0) == 0 and wait(lambda: len(noted("confirmed")) > 100), "the first commits")
if MODE and not CONTROL:
    began = time.monotonic()
    sh("ip", "link", "set", c.link, "nomaster")
    time.sleep(3)
    sh("ip", "link", "set", c.link, "master", "br0")
    need(wait(lambda: noted("confirmed", began)) and c.healthy(), "the service's move")
home = c.running("db")["processor"][0]
for number in 0, 1:
    c("run", "--detach", "--local", "16MiB", "--on", f"{home}-r0-proc{number}", "--", "sleep", 1000)
for release in 1, 2, 3:
    began, confirmed = time.monotonic(), max(noted("confirmed"))
    status = apply(c if MODE or CONTROL else b, release)
    if not wait(lambda began=began: noted("confirmed", began), 15):
        is_left = status and c.running("db")
        starts = [line.split("  ")[-1].strip() for line in c("events").splitlines() if "db starts again" in line]
        verdict(not is_left, f"`apply` gave {status}, and no new start commits. The mount is on {home}; {starts[-2:]}")
    if (found := min(noted("found", began))) < confirmed:
        say([(it["name"], it["processor"]) for it in c.status()["tasks"] if it["state"] == "running"])
        verdict(True, f"`apply` gave {status}. The service found {found} of {confirmed} commits, and now commits to "
                f"{os.listdir(ROOT / 'data')} in the host's bare folder; `status` says {c('status').splitlines()[0]!r}")
verdict(False, "every start found its commits")
