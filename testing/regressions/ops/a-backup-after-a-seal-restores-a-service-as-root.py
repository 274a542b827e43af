"""A tenant's service must not be restored as root because a seal has taken the tenant's user away.

Root detaches a service for a tenant whose user is `nobody`. The operator accepts a loss, takes a backup, and restores it into a new
cluster. CONTROL=1 keeps the logs."""
# id: ops-1 at 27a980e6

import shutil

from harness import CONTROL, Rack, main, need, say, sh, until, wait

SHAPE = "--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 1
REPLICAS = "ctl0", "ctl1", "ctl2"
REPORT = 'echo "ran-as-$(id -un)"; cat "$FATEWIRE_DIR/secrets/authority" >/dev/null 2>&1 && echo read-the-secret; exec sleep 600'


def test():
    with Rack(*SHAPE) as old, Rack(*SHAPE) as new:
        output = lambda rack: rack.attempt("logs", "--tenant", "ann", "web").stdout.split()
        old.spec("version = 1\n[class.service]\nrestart = true\n")
        old("tenant", "user", "ann", "nobody")
        options = "--tenant", "ann", "--name", "web", "--fate", "service", "--local", "16MiB"
        old("run", "--detach", *options, "--", "sh", "-c", REPORT, cwd="/")
        need(until("the service", lambda: output(old)) == ["ran-as-nobody"], "the service runs as its tenant's user")
        old("down")
        for name in REPLICAS:
            sh("cp", "-a", old.folder(name), old.root / name)
        old.up_again()
        until("its second start", lambda: len(output(old)) == 2)
        old("down")
        for name in () if CONTROL else REPLICAS:
            shutil.rmtree(old.folder(name))
            sh("cp", "-a", old.root / name, old.folder(name))
        need(old.up_and_accept() != CONTROL, "the seal")

        saved = old.attempt("backup", old.root / "saved")
        say("backup:", saved.returncode, saved.stdout, saved.stderr)
        if saved.returncode == 0 or (old.root / "saved/manifest").exists():
            restored = new.attempt("restore", old.root / "saved")
            say("restore:", restored.returncode, restored.stdout, restored.stderr)
        wait(lambda: "read-the-secret" in output(new), 3)
        return "ran-as-root" in output(new), f"the restored service has printed {output(new)}"


main(test)
