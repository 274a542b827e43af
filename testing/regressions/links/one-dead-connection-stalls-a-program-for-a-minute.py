# id: links-1 at 0ef09670
"""Service resumes by itself (P10), and a sound rack gives no I/O errors, also if one TCP connection stops carrying packets.

The network swallows the established connections of two tasks, as a bad path of a bonded link or a firewall that has lost its state does.
New connections work all the time. MODE=relay swallows the relay's trunks instead, which 6 of 14 exports share. CONTROL=1 swallows nothing.
"""
# variants: MODE=relay

import re
import time

from harness import CONTROL, MODE, SpreadRack, inside, main, need, say, sh, until
from scene import SHARES, Client, Program, deaths, flows, swallow, whole


def test():
    with SpreadRack(SHARES, home="d") as rack:
        whole(rack, 10)
        rack("volume", "create", "v0", "--size", "8MiB")
        users = {"export 0": Client(rack.export("v0")[0])}
        for n in range(1, 14 if MODE == "relay" else 1):
            rack("volume", "create", f"v{n}", "--size", "8MiB")
            users[f"export {n}"] = Client(rack.export(f"v{n}")[0], gap=0.05)
        users["program"] = Program(rack, "d", "p", rack.build("selfcheck.c"))
        until("work", lambda: all(it.rounds > 30 for it in users.values()))
        active, blade, began = rack.part("active"), rack["d"].pid("d-r0-proc0"), time.time()
        links = [it for it in flows(rack, "d") if f"{rack.address[it[1]]}:{it[2]}" == active["address"]]
        received = lambda it: int(re.search(r"bytes_received:(\d+)|$", sh(*inside("d", "ss", "-Htni", f"sport = :{it[0]}")).stdout)[1] or 0)
        links = need([it for it in links if (it[3] == blade) == (MODE == "relay") and received(it) > 100_000], "links that carry pages")
        for link in () if CONTROL else links:
            swallow(rack, "d", link)
        time.sleep(10)
        summary = rack("status").splitlines()[0]
        time.sleep(5 if CONTROL else 53)
        stalled = {name: it for name, it in users.items() if it.longest() > 20 or it.errors}
        for name, it in stalled.items():
            say(name, it)
        deaths(rack, began)
        worst, errors = max(it.longest() for it in users.values()), sum(len(it.errors) for it in users.values())
        return stalled, f"{len(links)} connections: {len(stalled)} tasks stalled, for up to {worst:.0f} s, with {errors} I/O errors, under '{summary}'"


main(test)
