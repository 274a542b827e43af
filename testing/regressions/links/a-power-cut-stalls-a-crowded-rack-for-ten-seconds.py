# id: links-8 at 0ef09670
"""A silent blade is declared dead after 1 s (C8). Only a full network should lengthen that.

Three hosts are laid out as in packaging/topology.toml. 260 idle exports run on the third, and the network is all but idle. The active switch's
host loses power. CONTROL=1 has 20 such exports.
"""

import time

from harness import CONTROL, SpreadRack, inside, main, say, sh, until
from scene import Client, deaths, whole

SHARES = {
    host: f'controllers = ["ctl{n}"]\nracks.0 = {{ switches = {int(n < 2)}, processors = 1, memory = 1, storage = 1 }}'
    for n, host in enumerate("abc")
}


def test():
    with SpreadRack(SHARES, home="c") as rack:
        whole(rack, 14)
        rack("region", "create", "idle", "--size", "1MiB")
        for n in range(20 if CONTROL else 260):
            rack("export", "idle", "--name", f"idle{n}", "--socket", rack.path(f"s{n}"))
        whole(rack, 14)
        host = rack.part("active")["host"]
        rack("region", "create", "r", "--size", "8MiB", "--on", f"{host}-r0-mem0,c-r0-mem0")
        user = Client(rack.export("r")[0], gap=0.1)
        until("work", lambda: user.rounds > 20)
        began = time.time()
        sh(*inside("hub", "ip", "link", "set", f"to-{host}", "nomaster"))
        rack.cut_power(host)
        time.sleep(20)
        say(user)
        deaths(rack, began)
        return user.longest() > 6, f"at 20 requests a second, a write with a sound mirror waited {user.longest():.1f} s"


main(test)
