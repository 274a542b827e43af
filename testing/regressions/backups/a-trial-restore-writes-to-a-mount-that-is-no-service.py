"""A restored service must not start on another cluster's volume, also if that mount was no service and so is not in the backup.

The whole backup is tried out in a second cluster on the same host. CONTROL=1 makes the mount a service."""

from harness import CONTROL, Rack, main, until, wait

SHAPE = "--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1


def test():
    with Rack(*SHAPE) as live, Rack(*SHAPE) as trial:
        data, saved = live.root / "data", live.root / "saved"
        live.spec("[class.svc]\nrestart = true\n")
        live("tenant", "user", "other", "root")
        live("volume", "create", "v", "--size", "32MiB")
        live("volume", "mount", "v", data, *(["--fate", "svc"] if CONTROL else []))
        service = "--detach", "--tenant", "other", "--name", "db", "--fate", "svc", "--local", "16MiB"
        live("run", *service, "--", "sh", "-c", f"echo $FATEWIRE_DIR >> {data}/writers; exec sleep 1000")
        until("the service's first write", lambda: (data / "writers").exists() and (data / "writers").read_text())
        live("backup", saved)
        done = trial.attempt("restore", saved)
        has_written = wait(lambda: str(trial.dir) in (data / "writers").read_text(), 3)
        return has_written, f"restore gave {done.returncode}; the live volume has the trial's write: {has_written}"


main(test)
