# id: links-12 at 0ef09670
"""The two switches cannot keep replacing each other (docs/failures.md), and given a majority, a switch and a current copy, service resumes (P10).

A firewall on the standby's host starts to drop new incoming connections. Established and outgoing ones work, as with most default rules.
The operator then runs `restart` on the active switch. With MODE=alone there is no command: the standby's host has a memory blade and
the controller's leader too, and programs start. CONTROL=1 has no firewall.
"""
# variants: MODE=alone

import time

from harness import CONTROL, MODE, PIPED, SpreadRack, main, say, until
from scene import SHARES, Client, Program, deaths, whole

MIXED = {
    "a": 'controllers = ["ctl0"]\nracks.0 = { switches = 1, memory = 1, storage = 1 }',
    "b": 'controllers = ["ctl1"]\nracks.0 = { switches = 1, memory = 1, storage = 1 }',
    "d": 'controllers = ["ctl2"]\nracks.0 = { processors = 1 }',
}


def test():
    with SpreadRack(MIXED if MODE == "alone" else SHARES, home="d") as rack:
        whole(rack, 10)
        rack("region", "create", "r", "--size", "8MiB")
        user, binary = Client(rack.export("r", "--name", "user")[0]), rack.build("selfcheck.c")
        until("work", lambda: user.rounds > 100)
        active, standby, began = rack.part("active"), rack.part("standby"), time.time()
        others = [f"ctl{n}" for n, host in enumerate(MIXED) if host != standby["host"] and MODE == "alone"]
        for verb in ("drain", "undrain"):
            for name in others:
                rack(verb, name)
        if not CONTROL:
            rack.nft(standby["host"], "table ip wall { chain i { type filter hook input priority 0; iifname wire tcp flags == syn drop; }; }")
        if MODE != "alone":
            rack.launch(*rack[active["host"]].argv("restart", active["name"]), **PIPED)
        program = Program(rack, "d", "p", binary)
        for n in range(2):
            time.sleep(1)
            Program(rack, "d", f"q{n}", binary)
        time.sleep(38)
        say(user, "|", program)
        waited = user.longest()
        rack.heal()
        time.sleep(3)
        found = deaths(rack, began)
        count, failed = sum("switch" in (it["part"] or "") for it in found), [task for it in found for task in it["tasks"]]
        return count > 6 or failed, f"{count} takeovers in 40 s; a request waited {waited:.0f} s; tasks that failed: {failed}"


main(test)
