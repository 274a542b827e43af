"""A service moves to a host whose wall clock is an hour ahead, and whose uptime differs. Its monotonic clock must advance by the pause, and no more.

MODE=behind makes that host an hour late, and lengthens the pause by 3 s, all of which is then missing. CONTROL=1 has only the other uptime."""
# id: move-8 at 27a980e6
# variants: MODE=behind
# one way: a movable service is always traced

import os
import time

from harness import CONTROL, MODE, PIPED, finish, inside, main, namespace, need, pause, read_proc, until
from moves.hosts import PROCESSORS, MovingRack
from moves.servers import CLASS

PROGRAM = """import time
while True:
    print(time.time() - time.monotonic())
    time.sleep(0.02)
"""


class Hosts(MovingRack):
    def __getitem__(self, host):
        older = ["unshare", "--time", "--monotonic=500000", "--boottime=700000"] if host == "q" else []
        return self.host_type(self.root / host, inside(host, *older))


def test():
    with Hosts() as rack:
        rack.spec(CLASS)
        rack("tenant", "user", "default", "root")
        env = {
            "PATH": os.environ["PATH"],
            "LD_PRELOAD": rack.build("skew.c", "-shared", "-fPIC"),
            "SKEW": "0" if CONTROL else "-3600" if MODE == "behind" else "3600",
            "SKEWED_NETWORK": str(os.stat(f"/run/netns/{namespace('q')}").st_ino),
        }
        options = "--name", "it", "--fate", "svc", "--local", "24MiB", "--on", PROCESSORS[0]
        rack("run", "--detach", *options, "--", "/usr/bin/python3", "-uc", PROGRAM, cwd=rack.root, env=env)

        def lag():
            time.sleep(1)
            return sorted(map(float, rack("logs", "it").splitlines()[-9:]))[4]

        before, pid, replicas = lag(), rack.task("it")["pid"], [rack.owner(f"ctl{it}").pid(f"ctl{it}") for it in range(3)]
        move = rack.launch(*rack.argv("move", "it"), **PIPED)
        if MODE == "behind":
            until("the pause", lambda: "TracerPid:\t0\n" in read_proc(pid, "status"), 30, 0.001)
            pause(replicas, 3)
        status, said = finish(move, 60)
        need(status == 0, said)
        gain = before - lag()
        return abs(gain) > 1, f"its monotonic clock has gained {gain:.3f} s on true time, and `move` said {said.splitlines()[-1]!r}"


main(test)
