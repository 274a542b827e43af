"""Every log is wiped, and a region is made before the storage blades return. They know that the log has lost a revocation, so
the rack must then be sealed. CONTROL=1 makes no region."""

import shutil

from harness import CONTROL, Rack, main
from regressions.controller.old_logs import REPLICAS, SMALL


def test():
    with Rack(*SMALL) as rack:
        parts, late, key = list(rack.pids()), ["r0-disk0", "r0-disk1"], rack.path("ann.key")
        rack("credentials", "--tenant", "ann", "--out", key)
        rack("credentials", "--tenant", "ann", "--revoke")
        rack("down")
        for name in REPLICAS:
            shutil.rmtree(rack.folder(name))
        rack.start(*(it for it in parts if it not in late))
        if not CONTROL:
            rack("region", "create", "r", "--size", "1MiB")
        rack.start(*late)
        works = not rack.attempt("region", "list", env=rack.env | {"FATEWIRE_CREDENTIALS": key}).returncode
        return works, f"the rack is sealed: {rack.status()['racks'][0]['sealed']}, and the revoked key works: {works}"


main(test)
