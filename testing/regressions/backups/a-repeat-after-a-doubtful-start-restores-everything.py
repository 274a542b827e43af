"""The repeat of a restore that has failed must leave the restored volumes alone, and run no job again.

A restored job runs and ends, and the processor blade then crashes as the next service starts. The script holds that service's lock
file, so that its start lasts until the crash. CONTROL=1 crashes nothing, and repeats no command that has succeeded."""

import fcntl
import signal

from harness import CONTROL, PIPED, Rack, finish, main, need, say, until, wait
from harness.disks import connect


def test():
    with Rack("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        starts, saved = rack.root / "starts", rack.root / "saved"
        run = "run", "--detach", "--local", "16MiB", "--name"
        rack.spec("[class.svc]\nrestart = true\n")
        rack("volume", "create", "ledger", "--size", "1MiB")
        rack(*run, "job", "--", "sh", "-c", f"[ -e {starts} ] || exec sleep 600; echo >> {starts}")
        rack(*run, "server", "--fate", "svc", "--", "sleep", 600)
        rack("backup", saved)
        rack("stop", "job")
        rack("stop", "server")
        starts.write_text("")

        # The service's attempt signals the holder of its lock.
        signal.signal(signal.SIGUSR1, signal.SIG_IGN)
        with next(rack.dir.glob("logs/tasks/*/*/server/lock")).open("r+") as lock:
            fcntl.lockf(lock, fcntl.LOCK_EX)
            first = rack.launch(*rack.argv("restore", saved), **PIPED)
            until("the server's start", lambda: "is waiting" in rack.attempt("logs", "server").stdout)
            until("the job's end", lambda: starts.read_text() and rack.task("job")["state"] == "exited")
            if not CONTROL:
                rack.kill("r0-proc0")
                first.wait(90)
        status, said = finish(first, 60)
        say(said)
        need(CONTROL or "repeat the command" in said, "the advice to repeat it")
        rack.up_again()
        disk = connect(rack.export("ledger", "--name", "writer")[0])
        disk.pwrite(b"paid", 0)
        del disk
        rack("stop", "writer")

        if status:
            say(rack("restore", saved))
        wait(lambda: len(starts.read_text()) > 1, 2)
        runs, found = len(starts.read_text()), bytes(connect(rack.export("ledger")[0]).pread(4, 0))
        return (runs, found) != (1, b"paid"), f"the job has run {runs} times, and the volume holds {found}"


main(test)
