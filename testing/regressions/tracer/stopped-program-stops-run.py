#!/usr/bin/env python3
# id: paging-2
"""A program alone gets SIGSTOP, the lease lapses for a moment, and the program gets SIGCONT. It never runs again.

With CONTROL=1 the lease does not lapse."""

import os
import signal
import time

from harness import CONTROL, PagingRack, finish, main, pause


def state(pid):
    with open(f"/proc/{pid}/stat") as file:
        return file.read().rsplit(")", 1)[1].split()[0]


def test():
    with PagingRack() as rack:
        run = rack.run("64MiB", "sh", "-c", "echo $$; while [ ! -e go ]; do sleep 0.1; done; echo done")
        program = int(run.stdout.readline())
        os.kill(program, signal.SIGSTOP)
        time.sleep(0.5)
        if not CONTROL:
            pause([pid for role, pid in rack.parts().values() if role in ("active", "standby")], 1)
        time.sleep(2)
        os.kill(program, signal.SIGCONT)
        open(os.path.join(rack.root, "go"), "w").close()
        for _ in range(200):
            if run.poll() is not None:
                break
            time.sleep(0.1)
        seen = state(run.pid) if run.poll() is None else "ended"
        status, output = finish(run, 1)
        print(status, output)
    return status is None, f"20 s after the program's SIGCONT, the state of run is: {seen}"


main(test)
