# id: control-12 at 0ef09670
"""A replica with an empty disk catches up over a link that works, though that takes more than three seconds.

Its host receives 20 Mbit/s. The log has 12 MB, from 200 detached jobs with long arguments, so a copy takes five seconds.
CONTROL=1 gives the link 100 Mbit/s.
"""

import json
import os

from harness import CONTROL, inside, main, sh
from regressions.controller.area import Hosts, until, wait

SHARES = {
    "a": 'controllers = ["ctl0", "ctl1"]\nracks.0 = { switches = 2, processors = 1, memory = 2, storage = 2 }',
    "c": 'controllers = ["ctl2"]',
}


def test():
    with Hosts(SHARES, head='pipelines = 2\nround_trip = "30ms"') as rack:
        a, c = rack["a"], rack["c"]
        until("the rack to serve", a.serving)
        for _ in range(200):
            a("run", "--detach", "--local", "16MiB", "--", "true", "x" * 60000, env={"PATH": os.environ["PATH"]})
        c.kill("ctl2")
        c.log_file("ctl2").unlink()
        sh(*inside("hub", "tc"), *f"qdisc add dev to-c root tbf rate {100 if CONTROL else 20}mbit burst 32kb latency 10ms".split())
        c.begin_start("ctl2")
        has_caught_up = wait(lambda: a.settled(3), 60, 1)
        sent = json.loads(sh(*inside("hub", "tc"), *["-s", "-j", "qdisc", "show", "dev", "to-c"]).stdout)[0]["bytes"]
        return not has_caught_up, f"after {sent // 10**6} MB were sent to it: {c('controller', 'list').splitlines()[-1]}"


main(test)
