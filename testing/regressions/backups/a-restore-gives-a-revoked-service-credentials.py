"""A service whose credentials were revoked must not get lasting ones by being restored into a new cluster.

A copy of its key is tried after the service has been stopped. CONTROL=1 revokes them in the new cluster too."""

from harness import CONTROL, Rack, main, until

SHAPE = "--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1
PROGRAM = 'cp "$FATEWIRE_CREDENTIALS" next && mv next saved.key; exec sleep 600'
ALICE = "--tenant", "alice"


def test():
    with Rack(*SHAPE) as old, Rack(*SHAPE) as new:
        saved, key = old.root / "saved", old.root / "saved.key"
        old("volume", "create", "data", "--size", "1MiB", *ALICE)
        old("run", "--detach", *ALICE, "--name", "web", "--local", "16MiB", "--", "sh", "-c", PROGRAM, cwd=old.root)
        until("the first start", key.exists)
        old("credentials", "--revoke", *ALICE)
        old("backup", saved)
        old("down")
        key.unlink()

        if CONTROL:
            new("credentials", "--revoke", *ALICE)
        new("restore", saved)
        until("the restored start", key.exists)
        new("stop", "web", *ALICE)
        deletion = new.attempt("volume", "delete", "data", env=new.env | {"FATEWIRE_CREDENTIALS": str(key)})
        return not deletion.returncode, f"the stopped service's key got: {(deletion.stdout + deletion.stderr).strip()}"


main(test)
