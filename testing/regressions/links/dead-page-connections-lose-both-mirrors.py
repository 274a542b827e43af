# id: links-10 at 0ef09670
"""Given a majority, a switch and a current copy, service resumes by itself (P10), and no sound blade's pages are given up for a dead connection.

The standby switch is down. The network then swallows the active switch's established page connections to the two memory blades, as a bad
path of a bonded link does. Heartbeats and new connections work all the time. CONTROL=1 answers those connections with resets instead.
MODE=one keeps the standby, and swallows the connection to one blade only, which should not die of that.
"""
# variants: MODE=one

import re
import time

from harness import CONTROL, MODE, SpreadRack, inside, main, need, say, sh, until
from scene import SHARES, Client, deaths, flows, swallow, whole


def test():
    with SpreadRack(SHARES, home="d") as rack:
        whole(rack, 10)
        rack("region", "create", "r", "--size", "8MiB")
        user = Client(rack.export("r", "--name", "user")[0])
        until("work", lambda: user.rounds > 100)
        active, standby = rack.part("active"), rack.part("standby")
        if MODE != "one":
            rack[standby["host"]].kill(standby["name"])
            time.sleep(2)
        host = active["host"]
        sent = lambda it: int(re.search(r"bytes_acked:(\d+)|$", sh(*inside(host, "ss", "-Htni", f"sport = :{it[0]}")).stdout)[1] or 0)
        links = need([it for it in flows(rack, host) if it[1] in ("c" if MODE == "one" else "cg") and it[3] == active["pid"] and sent(it) > 300_000], "page links")
        began = time.time()
        for link in links:
            swallow(rack, host, link, "reject with tcp reset" if CONTROL else "drop")
        time.sleep(35)
        say(user)
        dead, state = [it["part"] for it in deaths(rack, began) if "mem" in it["part"]], rack.region("r")["state"]
        return dead if MODE == "one" else state == "lost", f"after {len(links)} connections stopped, the region is {state}; declared dead: {dead}"


main(test)
