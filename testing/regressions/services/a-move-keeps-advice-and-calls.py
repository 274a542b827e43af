"""A paged program has guard pages, locks, advice, an unreaped child, and a thread in a long sleep that a stop has interrupted. After two moves it
checks that all of these are as they were. CONTROL=1 leaves it where it is."""
# one way: a movable service is always traced

import os
import signal
import time

from harness import CONTROL, Rack, eventually, main, own_network
from moves.servers import CLASS, use_criu


def test():
    with Rack("--processors", 2, "--memory", 2, "--pipelines", 1) as rack:
        rack.spec(CLASS)
        rack("run", "--detach", "--name", "it", "--fate", "svc", "--local", "24MiB", "--", rack.build("advised.c"), cwd=rack.root)
        eventually("its start", lambda: "ready" in rack("logs", "it"))
        for _ in range(0 if CONTROL else 2):
            for number in signal.SIGSTOP, signal.SIGCONT:
                os.kill(rack.task("it")["pid"], number)
                time.sleep(0.2)
            rack("move", "it")
        (rack.root / "go").touch()
        eventually("its verdict", lambda: "checked" in rack("logs", "it"))
        return "wrong" in (said := rack("logs", "it")), said


use_criu()
own_network()
main(test)
