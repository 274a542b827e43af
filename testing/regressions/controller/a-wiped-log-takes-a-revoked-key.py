"""A revoked key must stay revoked while the only parts that remember its revocation are off. CONTROL=1 keeps the logs."""

import shutil

from harness import CONTROL, Rack, main
from regressions.controller.old_logs import REPLICAS, SMALL


def test():
    with Rack(*SMALL) as rack:
        parts, key = list(rack.pids()), rack.path("ann.key")
        rack("credentials", "--tenant", "ann", "--out", key)
        rack("credentials", "--tenant", "ann", "--revoke")
        rack("down")
        if not CONTROL:
            for name in REPLICAS:
                shutil.rmtree(rack.folder(name))
        rack.start(*(it for it in parts if CONTROL or "disk" not in it))
        works = not rack.attempt("region", "list", env=rack.env | {"FATEWIRE_CREDENTIALS": key}).returncode
        return works, f"the revoked key works: {works}"


main(test)
