"""Repeating an unfinished restore must leave the restored volumes as they now are, and start no service twice.

One service lacks its program, so the command fails. Before its repeat, the tenant writes to its volume, and the operator restores
another tenant's volume from another backup. CONTROL=1 leaves out the other restore."""
# id: ops-3 at 27a980e6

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
