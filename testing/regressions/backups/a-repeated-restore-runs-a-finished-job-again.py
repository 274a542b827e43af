"""A backup has a job that is about to book a payment on its volume, and a service. The restore starts the job, which
books the payment and ends. The service cannot start, as its program is missing. The operator installs that, and repeats
the command as it advises. The volume must then have the payment once. CONTROL=1 has the program there from the start."""

import shutil

from harness import CONTROL, Rack, main, need, wait

SHAPE = "--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 1


def test():
    with Rack(*SHAPE) as old, Rack(*SHAPE) as new:
        go, server, saved = old.root / "go", old.root / "server", old.root / "saved"
        run, volume = ("run", "--local", "16MiB"), ("--volume", f"books:{old.root}/books")
        shutil.copy("/bin/sleep", server)
        old("volume", "create", "books", "--size", "32MiB")
        job = f"until [ -e {go} ]; do sleep 0.1; done; echo payment >> {old.root}/books/ledger"
        old(*run, "--detach", "--name", "job", *volume, "--", "sh", "-c", job)
        old(*run, "--detach", "--name", "server", "--", server, 1000)
        old("backup", saved)
        old("down")

        def restore():
            status = new.attempt("restore", saved).returncode
            need(wait(lambda: new.volume("books")["tasks"] == 0 and new.task("job")["state"] != "running"), "the job")
            return status

        go.touch()
        if not CONTROL:
            server.unlink()
        if restore():
            shutil.copy("/bin/sleep", server)
            need(restore() == 0, "the second restore")
        payments = new(*run, *volume, "--", "cat", old.root / "books/ledger").split()
        return len(payments) != 1, f"the restored volume has {len(payments)} payments"


main(test)
