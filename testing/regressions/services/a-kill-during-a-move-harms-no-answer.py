"""The active switch is killed in one move of a Redis under checked load, and CRIU in the next. MODE=heir kills the leader and then
the heir, and MODE=cut cuts off a memory blade and then the source. `testing/audit/check-moves.py` has every such fault.

No answer may be wrong, and one copy must serve again. Only the second fault may cost the memory. CONTROL=1 makes none."""
# variants: MODE=heir MODE=cut
# one way: a movable service is always traced

import random

from harness import CONTROL, MODE, main, say
from moves.faults import Fault, endure
from moves.hosts import MovingRack
from moves.servers import Redis

FAULTS = {
    None: [Fault("kill", "switch", "dump"), Fault("kill", "criu", "dump")],
    "heir": [Fault("kill", "leader", "handover"), Fault("kill", "heir", "restore")],
    "cut": [Fault("cut", "memory", "restore"), Fault("cut", "source's blade", "dump")],
}


def test():
    with MovingRack() as rack, rack.serving(Redis(8000), "24MiB") as client:
        for fault in [] if CONTROL else FAULTS[MODE]:
            say(fault, endure(rack, client, fault, random.Random(0)))
        return client.wrong, f"{client.answers} answers, {client.cold} cold starts, and wrong: {client.wrong[:3]}"


main(test)
