"""Every log is wiped, and the rack comes into use with a new disk. An old one that then returns knows that the log has lost a
revocation, so the rack must be sealed. With MODE=foreign that disk is another cluster's, which must seal nothing.
CONTROL=1 makes no region."""
# variants: MODE=foreign

import shutil

from harness import CONTROL, MODE, Rack, main
from regressions.controller.old_logs import REPLICAS, SMALL


def test():
    with Rack(*SMALL) as rack:
        parts, late, key = list(rack.pids()), "r0-disk1", rack.path("ann.key")
        rack("credentials", "--tenant", "ann", "--out", key)
        rack("credentials", "--tenant", "ann", "--revoke")
        rack("down")
        for name in *REPLICAS, "r0-disk0":
            shutil.rmtree(rack.folder(name))
        if MODE:
            with Rack(*SMALL) as other:
                other("credentials", "--tenant", "ann", "--revoke")
                other("down")
                shutil.rmtree(rack.folder(late))
                shutil.move(other.folder(late), rack.folder(late))
        rack.start(*(it for it in parts if it != late))
        if not CONTROL:
            rack("region", "create", "r", "--size", "1MiB")
        rack.start(late)
        is_sealed = rack.status()["racks"][0]["sealed"]
        if MODE:
            return is_sealed and not CONTROL, f"the rack is sealed: {is_sealed}"
        works = not rack.attempt("region", "list", env=rack.env | {"FATEWIRE_CREDENTIALS": key}).returncode
        return works or not is_sealed, f"the rack is sealed: {is_sealed}, and the revoked key works: {works}"


main(test)
