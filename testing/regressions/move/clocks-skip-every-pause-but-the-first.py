"""A service that prints its clocks moves four times. Its monotonic and boot clocks must advance by each pause.

MODE=long holds the controller's replicas for 3 s in the last pause, all of which is then missing. CONTROL=1 moves it once."""
# id: move-3 at 27a980e6
# variants: MODE=long
# one way: a movable service is always traced

import time

from harness import CONTROL, MODE, PIPED, Rack, finish, main, need, own_network, pause, say, until
from moves.servers import CLASS, use_criu

PROGRAM = """import time
while True:
    print(time.time() - time.monotonic(), time.time() - time.clock_gettime(time.CLOCK_BOOTTIME))
    time.sleep(0.02)
"""


def test():
    with Rack("--processors", 2, "--memory", 2, "--pipelines", 1) as rack:
        rack.spec(CLASS)
        rack("run", "--detach", "--name", "it", "--fate", "svc", "--local", "24MiB", "--", "/usr/bin/python3", "-uc", PROGRAM, cwd=rack.root)

        def lag():
            time.sleep(0.5)
            lines = [list(map(float, it.split())) for it in rack("logs", "it").splitlines()[-9:]]
            return max(sorted(it)[len(it) // 2] for it in zip(*lines))

        def is_parked(pid):
            with open(f"/proc/{pid}/status") as status:
                return "TracerPid:\t0\n" in status.read()

        missed, rounds = [], 1 if CONTROL else 4
        for number in range(rounds):
            before, pid, move = lag(), rack.task("it")["pid"], rack.launch(*rack.argv("move", "it"), **PIPED)
            if MODE == "long" and number == rounds - 1:
                replicas = [rack.pid(f"ctl{it}") for it in range(3)]
                until("the pause", lambda pid=pid: is_parked(pid), 30, 0.001)
                pause(replicas, 3)
            status, said = finish(move, 60)
            need(status == 0, said)
            missed.append(round(lag() - before, 3))
            say(said, f"and its clocks fell {missed[-1]} s behind")
        return max(missed) > 0.03, f"in each move its clocks fell behind by these seconds: {missed}"


use_criu()
own_network()
main(test)
