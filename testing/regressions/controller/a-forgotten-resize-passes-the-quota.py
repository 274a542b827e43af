# id: control-7 at 0ef09670
"""After the log has forgotten a `resize`, the task fails or has its old cap, so the tenant's quota still holds.

A task's cap goes from 16 to 100 MiB, under a quota of 128 MiB. The logs go back, and a second task asks for 100 MiB.
CONTROL=1 restarts the replicas with their own logs.
"""

import sys
import time

from harness import CONTROL, MIB, Rack, main, pause, until
from old_logs import REPLICAS, SMALL, copy_logs, put_logs_back

PROGRAM = "import time\ndata = bytearray(b'x' * (80 << 20))\nwhile True: data.count(b'y'); time.sleep(0.5)"


def test():
    with Rack(*SMALL) as rack:
        run = lambda name, cap: rack.attempt("run", "--tenant", "alice", "--detach", "--name", name, "--local", cap, "--", sys.executable, "-c", PROGRAM)
        rack("tenant", "set", "alice", "--local", "128MiB")
        rack("run", "--tenant", "alice", "--detach", "--name", "first", "--local", "16MiB", "--", "sh", "-c", 'until [ -e "$0" ]; do sleep 0.2; done; exec "$@"', rack.path("go"), sys.executable, "-c", PROGRAM)
        time.sleep(1)
        pause([rack.pid(name) for name in REPLICAS], 0, lambda: (time.sleep(0.05), copy_logs(rack)))
        rack("resize", "first", "--tenant", "alice", "--local", "100MiB")
        rack.kill(*REPLICAS)
        if not CONTROL:
            put_logs_back(rack)
        rack.start(*REPLICAS)
        rack.accept_loss()
        until("service", lambda: "healthy" in rack.attempt("status").stdout)
        time.sleep(2)
        (rack.root / "go").touch()
        run("second", "100MiB")
        time.sleep(6)
        tasks = [it for it in rack.rows("tasks") if it["state"] == "running"]
        caps, used = (sum(it[key] for it in tasks) // MIB for key in ("local_limit_bytes", "local_bytes"))
        charged = rack.json("tenant", "list")[0]["local_bytes"] // MIB
        return caps > 128, f"under a quota of 128 MiB the caps are {caps} MiB, of which {used} are used and {charged} charged"


main(test)
