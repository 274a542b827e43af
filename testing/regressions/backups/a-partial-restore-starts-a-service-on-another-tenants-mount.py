"""`restore --only TENANT` must not start a service that works on another tenant's mount, even if it also has a mount of its own.

Its tenant is stopped, and is tried out in a second cluster on the same host. CONTROL=1 has it use only the other tenant's mount."""

from harness import CONTROL, Rack, main, until, wait

SHAPE = "--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1


def test():
    with Rack(*SHAPE) as live, Rack(*SHAPE) as trial:
        own, theirs, saved = live.root / "own", live.root / "theirs", live.root / "saved"
        live.spec("[class.svc]\nrestart = true\n")
        for tenant, folder in ("ann", own), ("bob", theirs):
            live("tenant", "user", tenant, "root")
            live("volume", "create", "v", "--size", "32MiB", "--tenant", tenant)
            live("volume", "mount", "v", folder, "--name", "mount", "--fate", "svc", "--tenant", tenant)
        script = f"{'' if CONTROL else f'date > {own}/start;'} echo $FATEWIRE_DIR >> {theirs}/writers; exec sleep 1000"
        service = "--detach", "--tenant", "ann", "--name", "db", "--fate", "svc", "--local", "16MiB"
        live("run", *service, "--", "sh", "-c", script)
        until("the service's first write", lambda: (theirs / "writers").exists() and (theirs / "writers").read_text())
        live("backup", saved)
        for name in "db", "mount":
            live("stop", name, "--tenant", "ann")
        done = trial.attempt("restore", saved, "--only", "ann")
        has_written = wait(lambda: str(trial.dir) in (theirs / "writers").read_text(), 3)
        return has_written or done.returncode != 1, f"restore gave {done.returncode}; the live volume has the trial's write: {has_written}"


main(test)
