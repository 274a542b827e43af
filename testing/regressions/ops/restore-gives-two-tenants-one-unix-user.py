"""`restore` must not start a tenant's service as the Unix user that another tenant's service runs as, unasked.

Each of two clusters has one tenant without a user, whose service the user `nobody` has detached. One is backed up and restored
into the other. With MODE=named each has been given that user. CONTROL=1 gives the restored tenant a user of its own first."""
# id: ops-15 at 27a980e6
# variants: MODE=named

import os

from harness import CONTROL, FATEWIRE, MODE, NOBODY, Rack, main, say, wait

SHAPE = "--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 1


def test():
    with Rack(*SHAPE) as old, Rack(*SHAPE) as new:

        def detach(rack, tenant, script):
            if MODE:
                rack("tenant", "user", tenant, "nobody")
            rack("credentials", "--tenant", tenant, "--out", key := rack.root / "key")
            os.chown(key, NOBODY, NOBODY)
            caller = {"user": NOBODY, "group": NOBODY, "extra_groups": [], "cwd": "/"}
            env = rack.env | {"FATEWIRE_CREDENTIALS": str(key)}
            rack("run", "--detach", "--name", "web", "--local", "16MiB", "--", "sh", "-c", script, env=env, **caller)

        new("volume", "create", "payroll", "--size", "8MiB", "--tenant", "bob")
        detach(new, "bob", "exec sleep 600")
        detach(old, "ann", f"id -un; FATEWIRE_CREDENTIALS={new.root}/key {FATEWIRE} volume list; exec sleep 600")
        old("backup", old.root / "saved")
        if CONTROL:
            new("tenant", "user", "ann", "daemon")
        restored = new.attempt("restore", old.root / "saved")
        say("restore:", restored.returncode, restored.stdout, restored.stderr)
        output = lambda: new.attempt("logs", "--tenant", "ann", "web").stdout
        return wait(lambda: "payroll" in output(), 3), f"ann's service has printed {output().split()[:13]}"


main(test)
