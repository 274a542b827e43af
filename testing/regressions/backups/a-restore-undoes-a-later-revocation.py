"""A key that `credentials --revoke` has ended must stay ended through a restore.

Promise: even after every folder has gone back, "a new `credentials --revoke` ends every earlier credential" (docs/restoring.md).

The cluster loses its disks, and starts afresh with its secret. The operator revokes a tenant's stolen key, and then restores the
backup. The stolen key works again.

Cause (read): `Restore::revoke` (crates/fatewire/src/backup/restore.rs) commits the backup's generation, which is that of the stolen
key. It is taken if it is above the rack's (crates/core/control-state/src/policy.rs, `revoke`), which has counted from zero again by
a random step. So one revocation before the backup is enough half of the time, and the script makes twelve.

CONTROL=1 revokes the key after the restore."""
# expected to fail: After a cluster has lost its log, `restore` can bring back a key that was revoked since.
# loss: security

import shutil

from harness import CONTROL, Rack, main, need

ALICE = "--tenant", "alice"


def test():
    with Rack("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        saved, stolen = rack.root / "saved", rack.path("stolen.key")

        def with_stolen_key(*words):
            return rack.attempt(*words, env=rack.env | {"FATEWIRE_CREDENTIALS": stolen})

        rack("volume", "create", "data", "--size", "1MiB", *ALICE)
        for _ in range(12):
            rack("credentials", "--revoke", *ALICE)
        rack("credentials", *ALICE, "--out", stolen)
        rack("backup", saved)
        rack("down")
        for folder in (rack.dir / "parts").iterdir():
            shutil.rmtree(folder)
        rack.up_again()

        for words in [("credentials", "--revoke", *ALICE), ("restore", saved)][:: -1 if CONTROL else 1]:
            rack(*words)
            need("restore" in words or with_stolen_key("volume", "list").returncode, "a key that is revoked")
        deletion = with_stolen_key("volume", "delete", "data")
        return not deletion.returncode, f"the revoked key got: {(deletion.stdout + deletion.stderr).strip()}"


main(test)
