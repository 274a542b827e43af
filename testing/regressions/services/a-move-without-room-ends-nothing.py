"""A service's tenant has too little quota for what the service keeps local. `move` must say so, and the same process must go on with
its memory. It moves once the quota has been raised. CONTROL=1 has the larger quota from the start."""
# one way: a movable service is always traced

import time

from harness import CONTROL, Rack, main, own_network
from moves.client import Client
from moves.servers import CLASS, Redis, use_criu

# Longer than a task waits for room.
PATIENCE = 4


def test():
    with Rack("--processors", 2, "--memory", 2, "--pipelines", 1) as rack:
        rack.spec(CLASS)
        rack("tenant", "set", "default", "--memory", "1GiB" if CONTROL else "48MiB")
        redis = Redis(24_000)
        rack("run", "--detach", "--name", "cache", "--fate", "svc", "--local", "256MiB", "--", *redis.command(rack.root))
        client, first = Client(redis), rack.fw("move", "cache", check=False)
        time.sleep(PATIENCE)
        rack("tenant", "set", "default", "--memory", "1GiB")
        client.check_all()
        second = rack.fw("move", "cache", check=False)
        client.check_all()
        client.close()
        outcome = "quota" in first.stderr, second.returncode, client.cold, client.wrong
        return outcome != (not CONTROL, 0, 0, []), f"{outcome} after {first.stderr!r} and {second.stderr!r}"


use_criu()
own_network()
main(test)
