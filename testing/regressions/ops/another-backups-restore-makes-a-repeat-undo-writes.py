"""Repeating an unfinished restore must leave the restored volumes as they now are, and start no service twice.

Promise: the repeat "finishes the rest, and starts no service a second time ... It leaves the restored volumes as they are
now" (docs/backups.md).

`restore monday --only shop` puts shop's volume in place and runs its job, but one service lacks its program, so the command
says "repeat the command to try only those again". Shop books an order on the volume. The operator restores one volume of
another tenant from another backup, installs the program, and repeats the first command. That replaces the volume with
Monday's, so the order is only in `books@replaced-1`, and runs the job again.

Cause (read): a rack has one `last_restore`. crates/fatewire/src/backup/restore.rs:174 protects it only from restores of the
same backup (`starts_with(&origin_of(id))`), so one of any other backup overwrites it
(crates/core/control-state/src/restore.rs:46), and the repeat begins anew.

CONTROL=1 leaves out the other restore."""
# id: ops-3 at 27a980e6
# expected to fail: A repeated restore sets later writes aside, and runs a job twice.
# loss: wrong answer

import shutil

from harness import CONTROL, Rack, main, need, say, until

SHAPE = "--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 1


def test():
    with Rack(*SHAPE) as old, Rack(*SHAPE) as new:
        go, server, runs = old.root / "go", old.root / "server", old.root / "runs"
        run = "run", "--tenant", "shop", "--local", "16MiB"
        books = *run, "--volume", f"books:{old.root}/books", "--", "sh", "-c"
        shutil.copy("/bin/sleep", server)
        old("volume", "create", "books", "--size", "32MiB", "--tenant", "shop")
        old("volume", "create", "posts", "--size", "32MiB", "--tenant", "blog")
        old(*books, f"echo monday > {old.root}/books/ledger")
        old(*run, "--detach", "--name", "job", "--", "sh", "-c", f"until [ -e {go} ]; do sleep 0.1; done; echo ran >> {runs}")
        old(*run, "--detach", "--name", "server", "--", server, 1000)
        old("backup", old.root / "monday")
        old("backup", old.root / "tuesday")
        old("down")

        def restore(folder, only):
            done = new.attempt("restore", old.root / folder, "--only", only)
            say(f"restore {folder} --only {only}:", done.returncode, done.stdout, done.stderr)
            until("the job's end", lambda: new.task("job")["state"] != "running")
            return done.returncode

        go.touch()
        server.unlink()
        need(restore("monday", "shop") == 1, "a restore that lacks a program")
        new(*books, f"echo order >> {old.root}/books/ledger; sync -f {old.root}/books")
        if not CONTROL:
            restore("tuesday", "blog/posts")
        shutil.copy("/bin/sleep", server)
        restore("monday", "shop")
        ledger, count = new(*books, f"cat {old.root}/books/ledger").split(), len(runs.read_text().split())
        return ledger != ["monday", "order"] or count != 1, f"the volume has {ledger}, and the job has run {count} times"


main(test)
