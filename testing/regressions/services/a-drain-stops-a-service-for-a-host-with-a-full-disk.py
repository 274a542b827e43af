"""A drain must not stop a service that cannot start on its new host, as when that host's disk is full.

Promise: "No task fails because of a drain" (docs/operations.md), and a service is stopped only once another host can start it
(docs/apply.md).

The cluster's folder on host b lies on a full disk, on which its processor blade runs on. A start there could not write its
credentials. In MODE=movable the service would move with its memory.

CONTROL=1 leaves the disk empty."""
# variants: MODE=movable

from harness import CONTROL, MODE, SpreadRack, main, say, sh, until, wait
from moves.servers import use_criu

FILE = """tenant = "default"
[service.web]
command = ["sleep", "1000"]
local = "24MiB"
fate = "svc"
min_uptime = "0s"
ready_timeout = "5s"
"""
HOSTS = {
    "a": 'controllers = ["ctl0"]\nracks.0 = { switches = 2, processors = 1, memory = 2 }',
    "b": "racks.0 = { processors = 1 }",
}


def test():
    rack = SpreadRack(HOSTS, head="pipelines = 1")
    (disk := rack.root / "b").mkdir()
    sh("mount", "--types=tmpfs", "--options=size=16M", "disk", disk)
    with rack:
        rack.spec(f"[class.svc]\nrestart = true\nmovable = {str(MODE == 'movable').lower()}\n")
        rack("tenant", "user", "default", "root")
        rack("drain", "b-r0-proc0")
        (file := rack.root / "web.toml").write_text(FILE)
        rack("apply", file)
        rack("undrain", "b-r0-proc0")
        if not CONTROL:
            sh("dd", "if=/dev/zero", f"of={disk}/filler", "bs=4k", check=False)
        until("the service", lambda: rack.task("web")["pid"])
        done = rack.attempt("drain", "a-r0-proc0", timeout=60 if CONTROL else 12)
        say(done.stdout, done.stderr)
        is_up = wait(lambda: rack.task("web")["state"] == "running" and rack.task("web")["pid"], 5)
        return not is_up, f"the drain gave {done.returncode}, and status says: {rack('status').splitlines()[0]}"


use_criu()
main(test)
