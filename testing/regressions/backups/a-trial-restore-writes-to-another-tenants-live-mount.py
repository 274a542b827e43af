"""A service commits to another tenant's mount. The backup is tried out in a second cluster on the same host. The
restored mount cannot start there, so its service must not start either. CONTROL=1 stops the first cluster before."""

from harness import CONTROL, Rack, main, need, wait

SHAPE = "--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1


def test():
    with Rack(*SHAPE) as live, Rack(*SHAPE) as trial:
        data, saved = live.root / "data", live.root / "saved"
        live.spec("[class.svc]\nrestart = true\n")
        live("tenant", "user", "other", "root")
        live("volume", "create", "v", "--size", "32MiB")
        live("volume", "mount", "v", data, "--name", "mount", "--fate", "svc")
        script = f"echo $FATEWIRE_DIR >> {data}/writers; sync -f {data}; exec sleep 1000"
        service = "--detach", "--tenant", "other", "--name", "db", "--fate", "svc"
        live("run", *service, "--local", "16MiB", "--", "sh", "-c", script)
        need(wait(lambda: (data / "writers").exists() and (data / "writers").read_text()), "the service's first commit")
        live("backup", saved)
        if CONTROL:
            live("down")
        trial.attempt("restore", saved)
        wait(lambda: str(trial.dir) in (data / "writers").read_text(), 3)
        if CONTROL:
            trial("down")
            live.up_again()
            need(wait(lambda: (data / "writers").exists()), "the live cluster's mount")
        writers = (data / "writers").read_text().split()
        return str(trial.dir) in writers, f"the live cluster's volume has commits from {writers}"


main(test)
