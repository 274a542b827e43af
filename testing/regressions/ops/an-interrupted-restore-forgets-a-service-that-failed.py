"""The repeat of an interrupted restore must try a service again whose program had not run.

The operator presses Ctrl-C at "cannot start task server", installs the program, and repeats the command.
CONTROL=1 lets the first command end by itself."""
# id: ops-7 at 27a980e6

import shutil
import signal

from harness import CONTROL, PIPED, Rack, main, need, say, wait

SHAPE = "--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 1
OTHERS = 12


def test():
    with Rack(*SHAPE) as old, Rack(*SHAPE) as new:
        server, saved = old.root / "server", old.root / "saved"
        run = "run", "--detach", "--fate", "service", "--local", "16MiB", "--name"
        shutil.copy("/bin/sleep", server)
        old.spec("version = 1\n[class.service]\nrestart = true\n")
        old(*run, "server", "--", server, 1000)
        for nth in range(OTHERS):
            old(*run, f"other{nth}", "--", "sleep", 1000)
        old("backup", saved)
        old("down")

        server.unlink()
        first = new.launch(*new.argv("restore", saved), **PIPED)
        need(any("cannot start task server" in line for line in first.stdout), "the first command's complaint")
        if not CONTROL:
            first.send_signal(signal.SIGINT)
        first.communicate(timeout=60)
        shutil.copy("/bin/sleep", server)
        again = new.attempt("restore", saved)
        say("the repeat:", again.returncode, again.stdout, again.stderr)
        runs = wait(lambda: (new.task("server") or {}).get("state") == "running", 8)
        line = new("status").splitlines()[0]
        return again.returncode == 0 and not runs, f"the repeat exited with {again.returncode}, and the server runs: {runs}; {line}"


main(test)
