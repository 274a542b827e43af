# id: backup-11 at 0ef09670
"""A service does not start on one restored volume and one that is not restored.

A service with the volumes `data` and `log` fails again and again, because `data` is damaged. During one of its waits the
operator restores the backup, which also has 100 volumes of another tenant.
CONTROL=1 stops the service first.
"""

import time

from harness import CONTROL, need
from regressions.storage.area import main_with_rack

RUN = "run", "--local", "16MiB", "--volume", "data:data", "--volume", "log:log"
SERVER = 'grep -q damaged data/at && echo failed && exit 1; echo serving $(cat data/at log/at); exec sleep 1000'


def test(rack):
    def put(data, log):
        rack(*RUN, "--", "sh", "-c", f"echo {data} > data/at; echo {log} > log/at", cwd=rack.root)

    rack.up()
    rack.spec('[class.service]\nrestart = true\nfails_on = "error"\n')
    rack("volume", "create", "data", "--size", "16MiB")
    for number in range(100):
        rack("volume", "create", f"v{number}", "--size", "16MiB", "--tenant", "bob")
    rack("volume", "create", "log", "--size", "16MiB")
    put("monday", "monday")
    rack("backup", rack.path("saved"))
    put("damaged", "friday")
    rack(*RUN, "--detach", "--name", "db", "--fate", "service", "--", "sh", "-c", SERVER, cwd=rack.root)

    # The wait after the fifth failure is 1.6 s.
    need(rack.wait(lambda: rack("logs", "db").splitlines().count("failed") >= 5), "no failures")
    need(rack.wait(lambda: not any(it["tasks"] for it in rack.rows("volumes"))), "the volumes stay mapped")
    if CONTROL:
        rack("stop", "db")
    restore = rack.attempt("restore", rack.path("saved"))
    if CONTROL:
        rack(*RUN, "--detach", "--name", "db", "--fate", "service", "--", "sh", "-c", SERVER, cwd=rack.root)
    rack.wait(lambda: "serving" in rack("logs", "db"), 10)
    time.sleep(0.2)
    served = [it for it in rack("logs", "db").splitlines() if "serving" in it]
    return "serving monday friday" in served, (
        f"the service says {served}; restore exits with {restore.returncode}: "
        f"{(restore.stderr or restore.stdout).splitlines()[0]}"
    )


main_with_rack(test, 110)
