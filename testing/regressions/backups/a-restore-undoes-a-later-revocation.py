"""A key that `credentials --revoke` has ended must stay ended through a restore.

The cluster loses its disks, and starts afresh with its secret. The operator revokes a stolen key, and then restores a backup in which
that key is the present one. CONTROL=1 revokes it after the restore."""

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
