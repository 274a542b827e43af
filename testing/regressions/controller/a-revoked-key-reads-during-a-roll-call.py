"""The log has gone back past a revocation, and the storage blades that know of it are still off. Nothing may answer the
revoked key meanwhile. CONTROL=1 keeps the logs."""

from harness import CONTROL, PIPED, Rack, expect, main, pause, until
from old_logs import REPLICAS, SMALL, copy_logs, put_logs_back


def test():
    with Rack(*SMALL) as rack:
        parts, late, key = list(rack.pids()), ["r0-disk0", "r0-disk1"], rack.path("ann.key")
        rack("region", "create", "ledger", "--size", "1MiB", "--tenant", "ann")
        rack("credentials", "--tenant", "ann", "--out", key)
        pause([rack.pid(name) for name in REPLICAS], 0, lambda: copy_logs(rack))
        rack("credentials", "--tenant", "ann", "--revoke")
        rack("down")
        if not CONTROL:
            put_logs_back(rack)
        rack.start(*(it for it in parts if it not in late), check=False)
        until("the roll call", lambda: "waits for r0-disk" in rack.attempt("status").stdout)
        asks = [("region", "list"), ("status",), ("top",)]
        env = rack.env | {"FATEWIRE_CREDENTIALS": key}
        for words, process in [(it, rack.launch(*rack.argv(*it), env=env, **PIPED)) for it in asks]:
            said, _ = process.communicate(timeout=60)
            expect(f"a refusal of {words}, in {said!r}", bool(process.returncode) and "credentials" in said, True)
        return False, "the revoked key got no answer"


main(test)
