# id: links-14 at 0ef09670
"""An idle rack does not poll (docs/contributing/ports.md), also while a firewall rejects some of its connections.

A controller replica is killed, and the firewall of the processor blade's own host rejects what goes to that replica's host, in the default way,
with an ICMP error. The blade's processor time is measured for 4 s. CONTROL=1 has no firewall.
"""

import os
import time

from harness import CONTROL, SpreadRack, main, read_proc
from scene import SHARES, whole


def test():
    with SpreadRack(SHARES, home="d") as rack:
        whole(rack, 10)
        blade = rack["d"].pid("d-r0-proc0")
        fields = lambda: read_proc(blade, "stat").rsplit(")", 1)[1].split()
        seconds = lambda: sum(map(int, fields()[11:13])) / os.sysconf("SC_CLK_TCK")
        rack["g"].kill("ctl2")
        if not CONTROL:
            rack.nft("d", f"table ip wall {{ chain o {{ type filter hook output priority 0; ip daddr {rack.address['g']} reject; }}; }}")
        time.sleep(1)
        before = seconds()
        time.sleep(4)
        share, is_real_time = (seconds() - before) / 4, fields()[38] in ("1", "2")
        return share > 0.3, f"an idle processor blade took {share:.0%} of a core" + ", at real-time priority" * is_real_time


main(test)
