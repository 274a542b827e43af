# id: links-13 at 0ef09670
"""Service resumes by itself, also while a switch's host is cut off from only some others (P10).

A firewall on the active switch's host starts to drop new incoming connections. Established and outgoing ones work. A program then starts,
and must page within 40 s, as it would through the standby. CONTROL=1 has no firewall.
"""

import time

from harness import CONTROL, SpreadRack, main, say, wait
from scene import SHARES, Program, deaths, whole


def test():
    with SpreadRack(SHARES, home="d") as rack:
        whole(rack, 10)
        binary, active = rack.build("selfcheck.c"), rack.part("active")
        time.sleep(2)
        if not CONTROL:
            rack.nft(active["host"], "table ip wall { chain i { type filter hook input priority 0; iifname wire tcp flags == syn drop; }; }")
        program, began = Program(rack, "d", "p", binary), time.time()
        has_run = wait(lambda: program.rounds > 10 or program.process.poll() == 125, 40)
        say(program)
        rack.heal()
        return not has_run, f"the program {'ran' if has_run else 'hung for 40 s'}, with {len(deaths(rack, began))} takeovers or deaths"


main(test)
