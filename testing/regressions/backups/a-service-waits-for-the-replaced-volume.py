# id: backup-12 at 0ef09670
"""After a restore, a service starts again once a volume is mounted where it works.

A service works in a `volume mount`. `restore` says to stop the volume's tasks, so the operator sends the mount SIGTERM. The service
fails, and waits for it. The operator restores the backup, which mounts the restored volume on the same folder.
CONTROL=1 mounts the volume again without a restore.
"""

import os
import signal

from harness import CONTROL, need
from regressions.storage.area import main_with_rack


def test(rack):
    def starts():
        return rack("logs", "db").splitlines().count("started")

    mount = "volume", "mount", "data", rack.path("m"), "--name", "mnt", "--fate", "service"
    server = "echo started; while date > beat; do sleep 0.2; done; exit 1"
    rack.up()
    rack.spec('[class.service]\nrestart = true\nfails_on = "error"\n')
    rack("volume", "create", "data", "--size", "16MiB")
    rack(*mount)
    rack("run", "--local", "16MiB", "--detach", "--name", "db", "--fate", "service", "--", "sh", "-c", server, cwd=rack.path("m"))
    need(rack.wait(lambda: starts() == 1 and (rack.root / "m/beat").exists()), "the service did not start")
    rack("backup", rack.path("saved"))

    os.kill(rack.task("mnt")["pid"], signal.SIGTERM)
    need(rack.wait(lambda: not any(it["name"] in ("db", "mnt") and it["state"] == "running" for it in rack.rows("tasks"))), "it runs on")
    print(rack(*mount) if CONTROL else rack("restore", rack.path("saved")))
    if rack.wait(lambda: starts() > 1, 25):
        return False, "the service has started again"
    need(rack.volume("data")["tasks"], "the restored volume is not mounted")
    return True, f"the volume is mounted and the service does not start: {rack('status').splitlines()[:3]}"


main_with_rack(test, 110)
