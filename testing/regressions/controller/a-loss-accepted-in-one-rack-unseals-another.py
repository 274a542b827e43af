"""The logs of two racks go back. Rack 0 starts first, and the operator accepts its loss. Rack 1's storage blades start later, and
know that its log has gone back too, so it must be sealed. CONTROL=1 starts them before anything is accepted."""

from harness import CONTROL, Rack, main, until
from regressions.controller.old_logs import SMALL, copy_logs, put_logs_back


def test():
    with Rack("--racks", 2, *SMALL) as rack:
        racks = lambda: rack.status()["racks"]
        parts, late = list(rack.pids()), ["r1-disk0", "r1-disk1"]
        rack("tenant", "user", "ann", "root")
        rack("down")
        copy_logs(rack)
        rack.up_again()
        rack("tenant", "user", "ann", "nobody")
        rack("down")
        put_logs_back(rack)
        rack.start(*(it for it in parts if CONTROL or it not in late))
        until("rack 0's seal", lambda: racks()[0]["sealed"])
        if not CONTROL:
            rack("controller", "proceed", "--accept-loss", "--rack", 0)
            rack.start(*late)
        until("rack 1's roll call", lambda: racks()[1]["sealed"] or not racks()[1]["held"])
        users = [it["user"] for it in rack.json("tenant", "list", "--rack", 1)]
        return not racks()[1]["sealed"], f"rack 1 is sealed: {racks()[1]['sealed']}, and its tenants' users are {users}"


main(test)
