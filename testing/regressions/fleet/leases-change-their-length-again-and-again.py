"""Under load, what the switches' hosts send is about 50 ms late for a tenth of each second, as behind bursts of pages. The renewals are never timely
for 3 s on end, so once the switch has changed to long leases it must keep them. CONTROL=1 has no delay.

Promise: docs/failures.md, "After 3 s of timely renewals it changes back". Each change is a commit and an event, of which a rack remembers 2,048.
"""
# id: fleet-5 at 27a980e6

import itertools
import random
import time

from harness import CONTROL, PIPED, SpreadRack, main, say, until
from harness.namespaces import is_healthy

SHARES = {
    "p": 'controllers = ["ctl2"]\nracks.0 = { processors = 1, memory = 2 }',
    "a": 'controllers = ["ctl0"]\nracks.0 = { switches = 1 }',
    "b": 'controllers = ["ctl1"]\nracks.0 = { switches = 1 }',
}


def test():
    with SpreadRack(SHARES, "pipelines = 1", slow="ab") as rack:
        until("a healthy rack", lambda: is_healthy(rack.status()))
        rack.launch(*rack.argv("bench", "pages", "--size=8MiB", "--seconds=110", "--rate=2000", "--uniform"), **PIPED)
        time.sleep(3)
        began = time.time()
        early = []
        while not early and time.time() < began + (30 if CONTROL else 100):
            rack.delay.value = 0 if CONTROL else random.uniform(0.045, 0.065)
            time.sleep(random.uniform(0.09, 0.15))
            rack.delay.value = 0
            time.sleep(random.uniform(0.6, 1.2))
            changes = [(it["unix_ns"] / 1e9 - began, it["cause"]) for it in rack.events() if "leases" in it["cause"]]
            early = [round(at - last, 2) for (last, _), (at, cause) in itertools.pairwise(changes) if "short" in cause and at - last < 2.5]
        for at, cause in changes[-12:]:
            say(f"+{at:.2f} s", cause)
        return early, f"the leases changed {len(changes)} times, and long ones were given up after only {early} s"


main(test)
