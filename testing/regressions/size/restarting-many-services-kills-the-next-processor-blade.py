"""When a processor blade dies with many services, starting them again does not get the other processor blades declared dead.

r0-proc0 has 500 services that only sleep, and is killed. r0-proc1 runs one sleeping program of another tenant, and eight ordinary
busy loops use the host's four cores. The two blades take four turns.
CONTROL=1 has the same services and the same kill, but their class does not restart them.

Promises: exactly the domain goes down (promise 7 of docs/promises.md). A busy host does not count as silence where parts may use
real-time priority (docs/failures.md).
"""
# id: size-2 at 27a980e6
# expected to fail: On a very busy host, restarting hundreds of services can still get the next processor blade declared dead.
# race: it shows after some of the kills
# alone: its services take thousands of process ids, and it brings its own load

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, Rack, main, need, until, wait

SERVICES, BUSY = int(os.environ.get("SERVICES", "500")), int(os.environ.get("BUSY", "8"))


def test():
    with Rack("--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 2) as rack:

        def detach(number):
            options = "--fate", "service", "--name", f"s{number}", "--on", "r0-proc0", "--local", "8MiB"
            rack("run", "--detach", *options, "--", "sleep", 1000)

        def deaths():
            events = [it for it in rack.events() if it["event"] == "declared" and it["unix_ns"] > since]
            return [it["cause"] for it in events if it["part"] == sound]

        def running():
            return sum(it["state"] == "running" and it["tenant"] == "default" for it in rack.rows("tasks"))

        need(os.system("chrt --rr 2 true") == 0, "parts may not use real-time priority")
        rack.spec(f'[class.service]\nextends = "mirrored"\nrestart = {"false" if CONTROL else "true"}\n')
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(detach, range(SERVICES)))
        for _ in range(BUSY):
            rack.launch("sh", "-c", "while :; do :; done")
        for turn in range(4):
            killed, sound, since = f"r0-proc{turn % 2}", f"r0-proc{1 - turn % 2}", time.time_ns()
            options = "--tenant", "bob", "--name", f"bystander{turn}", "--on", sound, "--local", "16MiB"
            bystander = rack.launch(*rack.argv("run", *options, "--", "sleep", 1000))
            until("the program to start", lambda turn=turn: rack.task(f"bystander{turn}"), 20)
            time.sleep(3)
            rack.kill(killed)
            time.sleep(3)
            wait(lambda: CONTROL or deaths() or running() == SERVICES, 40, 1)
            if deaths() or bystander.poll():
                time.sleep(1)
                return True, f"after kill {turn + 1}: {deaths()}; the other tenant's program has the status {bystander.poll()}"
            rack.start(killed)
        return False, "no sound blade died in four kills"


main(test)
