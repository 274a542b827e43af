#!/usr/bin/env python3
"""While a debugger holds the pager, a shell starts processes that start others. They must run, though the pager has never heard of
them, and the guard must stop them when the lease runs out."""

import time
from pathlib import Path

from harness import SetUpFailed, finish, hold, main, pause
from regressions.gate.area import GateRack, wait_for

SCRIPT = """echo ready; until [ -e go ]; do :; done
sh -c 'until [ -e end ]; do /bin/echo >> log; done' & sh -c 'until [ -e end ]; do echo >> log; done' & wait; echo right"""


def test():
    with GateRack() as rack:
        log, sizes = Path(rack.root, "log"), []
        log.touch()
        run = rack.run("1GiB", "sh", "-c", SCRIPT)
        run.stdout.readline()
        switches = [pid for role, pid in rack.parts().values() if role in ("active", "standby")]
        let_go = hold(run.pid)
        Path(rack.root, "go").touch()

        def is_still():
            sizes.append(log.stat().st_size)
            time.sleep(0.1)
            return len(sizes) > 5 and sizes[-6] == sizes[-1]

        try:
            wait_for("output", lambda: log.stat().st_size > 0, 8)
            pause(switches, 0, lambda: wait_for("a freeze", is_still, 8))
        except SetUpFailed as missing:
            return True, str(missing)
        finally:
            let_go()
        Path(rack.root, "end").touch()
        status, output = finish(run, 60)
    return status != 0 or "right" not in output.split(), f"status {status}: {output}"


main(test)
