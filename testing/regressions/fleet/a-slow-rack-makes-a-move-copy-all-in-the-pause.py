"""A Redis with 100 MiB of local memory moves between hosts whose links carry 200 Mbit/s. While it is being written out, its host's link is
cut for 0.5 s, which kills nothing. The move may take longer or be refused, but Redis must not stand still while all its memory crosses the network.

MODE=load has no fault. Another tenant's `bench pages` fills the link instead. CONTROL=1 has neither."""
# id: fleet-1 at 27a980e6
# one way: a movable service is always traced

import os
import time

from harness import CONTROL, MODE, PIPED, SpreadRack, inside, main, need, say, sh, until
from harness.namespaces import is_healthy
from moves.client import Client
from moves.servers import CLASS, Redis, use_criu

SHARES = {
    "p": "racks.0 = { processors = 1 }",
    "q": "racks.0 = { processors = 1 }",
    "a": 'controllers = ["ctl0", "ctl1", "ctl2"]\nracks.0 = { switches = 2, memory = 2 }',
}


def test():
    use_criu()
    with SpreadRack(SHARES, 'pipelines = 1\nround_trip = "10ms"', later=["v"], home="p") as rack:
        until("a healthy rack", lambda: is_healthy(rack.status()))
        rack.spec(CLASS)
        rack("tenant", "user", "default", "root")
        server, options = Redis(25_000), ("--name", "cache", "--fate", "svc", "--local", "256MiB", "--on", "p-r0-proc0")
        rack("run", "--detach", *options, "--", *server.command(rack.root), cwd=rack.root, env={"PATH": os.environ["PATH"]})
        client = Client(server, [rack.address[it] for it in "pq"], "v")
        time.sleep(1)
        # Only the rack's traffic is limited, and not the client's.
        for place, device in ("a", "wire"), ("hub", "to-a"):
            sh(*inside(place, "tc", "qdisc", "add", "dev", device, "root", "tbf", "rate", "200mbit", "burst", "96k", "limit", "4m"))
        if MODE == "load" and not CONTROL:
            load = "bench", "pages", "--size=16MiB", "--seconds=30", "--clients=16", "--uniform", "--tenant=other"
            rack.launch(*rack["q"].argv(*load), **PIPED)
            time.sleep(5)
        local, client.gap = rack.task("cache")["local_bytes"] >> 20, 0
        need(local > 90, "Redis is not local")
        began, move = time.monotonic(), rack.launch(*rack.argv("move", "cache", "--to", "q-r0-proc0"), **PIPED)
        if not CONTROL and not MODE:
            until("the emptying", lambda: rack.task("cache")["remote_bytes"] > 1 << 20, step=0.01)
            rack.cut(["p"], ["a"])
            time.sleep(0.5)
            rack.heal()
        said = move.communicate(timeout=150)[0].strip().splitlines()[-1]
        client.await_answer()
        say(f"{said}; after {time.monotonic() - began:.1f} s")
        need(not client.cold and not client.wrong, f"Redis started afresh {client.cold} times, and answered {client.wrong[:3]}")
        return client.gap > 5, f"a Redis with {local} MiB of local memory gave no answer for {client.gap:.1f} s"


main(test)
