"""After `--revoke` and then `stop`, nothing of a service's still works, also if it came from another cluster's backup.

The old cluster had revoked the tenant's credentials twelve times, so its generation is above the new one's. CONTROL=1 revokes none there."""

from harness import CONTROL, Rack, main, until

SHAPE = "--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1
PROGRAM = 'cp "$FATEWIRE_CREDENTIALS" next && mv next saved.key; until rm crash 2>/dev/null; do sleep 0.1; done; kill -9 $$'
ALICE = "--tenant", "alice"


def test():
    with Rack(*SHAPE) as old, Rack(*SHAPE) as new:
        saved, key = old.root / "saved", old.root / "saved.key"
        old.spec("[class.service]\nrestart = true\n")
        old("volume", "create", "data", "--size", "1MiB", *ALICE)
        for _ in range(0 if CONTROL else 12):
            old("credentials", "--revoke", *ALICE)
        old("credentials", *ALICE, "--out", old.path("own.key"))
        service = "--detach", "--fate", "service", "--name", "web", "--local", "16MiB", "--", "sh", "-c", PROGRAM
        old("run", *service, cwd=old.root, env=old.env | {"FATEWIRE_CREDENTIALS": old.path("own.key")})
        until("the first start", key.exists)
        old("backup", saved)
        old("down")
        key.unlink()

        new("restore", saved)
        until("the restored start", key.exists)
        new("credentials", "--revoke", *ALICE)
        key.unlink()
        (old.root / "crash").touch()
        until("the restart", key.exists)
        new("stop", "web", *ALICE)
        deletion = new.attempt("volume", "delete", "data", env=new.env | {"FATEWIRE_CREDENTIALS": str(key)})
        return not deletion.returncode, f"the stopped service's key got: {(deletion.stdout + deletion.stderr).strip()}"


main(test)
