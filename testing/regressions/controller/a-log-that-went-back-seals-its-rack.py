"""A log that has lost a single command seals its rack, whichever command that was, until the operator accepts the loss.

The replicas' logs are copied, one command is given, and the copies are put back. No revoked key, earlier user or old quota may
then be in use. MODE=running restarts only the replicas. CONTROL=1 keeps the logs, and nothing is sealed.
"""
# variants: MODE=running

from harness import CONTROL, MODE, Rack, expect, main, need, pause, until
from old_logs import REPLICAS, SMALL, copy_logs, put_logs_back

COMMANDS = [
    ("credentials", "--tenant", "ann", "--revoke"),
    ("tenant", "user", "ann", "nobody"),
    ("tenant", "set", "ann", "--tasks", 1),
]


def test():
    with Rack(*SMALL) as rack:
        key = None
        works = lambda: not rack.attempt("region", "list", env=rack.env | {"FATEWIRE_CREDENTIALS": key}).returncode
        rack("volume", "create", "v", "--size", "1MiB")
        for number, command in enumerate(COMMANDS):
            rack("tenant", "user", "ann", "root")
            rack("credentials", "--tenant", "ann", "--out", key := rack.path(f"{number}.key"))
            until("the key", works)
            until("the volume", lambda: rack.volume("v")["state"] == "healthy")
            pause([rack.pid(name) for name in REPLICAS], 0, lambda: copy_logs(rack))
            rack(*command)
            rack.kill(*REPLICAS) if MODE else rack("down")
            if CONTROL:
                rack.up_again()
                continue
            put_logs_back(rack)
            up = rack.attempt("up", "--detach")
            advice = "`fatewire controller proceed --accept-loss`"
            if not up.returncode or advice not in up.stderr or advice not in rack("status"):
                return True, f"the log has forgotten {command}, and `up` says {up.stdout + up.stderr}"
            expect("the key works under the seal", works(), False)
            expect("an export starts", not rack.attempt("export", "v").returncode, False)
            expect("the seal ends without the option", not rack.attempt("controller", "proceed").returncode, False)
            need(rack.accept_loss(), "the seal has gone")
            expect("the key works afterwards", works(), False)
            expect("the users", [it["user"] for it in rack.json("tenant", "list") if it["user"]], [])
        return False, "every loss sealed the rack"


main(test)
