"""The processor blade through which a backup reads is killed. The backup must fail, and leave the earlier one as it is. It must not
tell the operator to mend or delete sound volumes. CONTROL=1 kills nothing."""

import os

from harness import CONTROL, MIB, PIPED, Rack, finish, main, until
from harness.disks import connect


def test():
    with Rack("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        saved = rack.root / "saved"
        rack("volume", "create", "ledger", "--size", "8MiB")
        rack("backup", saved)
        earlier = (saved / "manifest").read_bytes()
        connect(rack.export("ledger")[0]).pwrite(os.urandom(8 * MIB), 0)
        if not CONTROL:
            rack("fabric", "--bandwidth", "1MB/s")
        backup = rack.launch(*rack.argv("backup", saved), **PIPED)
        if not CONTROL:
            until("the reader", lambda: any(it["tenant"] == "fatewire.backup" and it["tasks"] for it in rack.rows("volumes")))
            rack.kill("r0-proc0")
        status, said = finish(backup, 60)
        is_kept = (saved / "manifest").read_bytes() == earlier
        is_right = status == 0 if CONTROL else status == 1 and is_kept and "mend or delete" not in said
        return not is_right, f"the backup gave {status}: {said!r}; the earlier one is as it was: {is_kept}"


main(test)
