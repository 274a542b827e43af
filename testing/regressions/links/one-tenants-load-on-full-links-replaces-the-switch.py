# id: links-11 at 0ef09670
"""A slow link is not silence (C13), so load alone should replace no switch and kill no part.

Each port of the bridge sends RATE (50mbit), and queues up to QUEUE bytes (8m). One tenant's `bench pages` fills the links for 25 s, beside
a quiet export. There is no fault. MODE=death does not count a takeover. CONTROL=1 holds the load to 200 requests a second.
"""

import os
import time

from harness import CONTROL, MODE, SpreadRack, inside, main, say, sh
from scene import SHARES, Client, deaths, whole

RATE, QUEUE, CLIENTS = os.environ.get("RATE", "50mbit"), os.environ.get("QUEUE", "8m"), os.environ.get("CLIENTS", "32")


def test():
    with SpreadRack(SHARES, home="d") as rack:
        whole(rack, 10)
        rack("region", "create", "r", "--size", "8MiB")
        user = Client(rack.export("r", "--name", "bystander")[0])
        for host in SHARES:
            sh(*inside(host, "ip", "link", "set", "wire", "gso_max_segs", "1"))
            sh(*inside("hub", "tc", "qdisc", "add", "dev", f"to-{host}", "root", "tbf", "rate", RATE, "burst", "32k", "limit", QUEUE))
        began, gentle = time.time(), ["--rate=200", "--depth=1"] * CONTROL
        done = rack.attempt("bench", "pages", "--size=32MiB", "--seconds=25", f"--clients={CLIENTS}", "--uniform", *gentle, timeout=90)
        say(done.returncode, done.stdout.strip(), done.stderr[-300:].strip(), user)
        found = deaths(rack, began)
        dead, failed = [it["part"] for it in found if MODE != "death" or "switch" not in it["part"]], sum(len(it["tasks"]) for it in found)
        return dead, f"load alone had these declared dead: {dead}, with {failed} tasks"


main(test)
