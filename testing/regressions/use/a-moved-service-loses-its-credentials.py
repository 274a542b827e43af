"""A service can still use the cluster after `move`. CONTROL=1 does not move it.

The service runs `fatewire region list` on request. After a move each such command fails for good with "cannot use the credentials in
.../services/r0-proc0/ID-0: No such file or directory", while `status` calls the rack healthy."""
# id: use-5 at 27a980e6

from file_rack import FileRack
from harness import CONTROL, main, need, until
from moves.servers import use_criu

SCRIPT = 'while sleep 0.1; do if [ -e ask ]; then rm ask; "$0" region list > said 2>&1; echo $? > new; mv new status; fi; done'


def test():
    use_criu()
    with FileRack() as rack:
        rack.spec("[class.warm]\nrestart = true\nmovable = true\n")
        options = "--tenant", "web", "--name", "agent", "--fate", "warm", "--local", "64MiB"
        rack("run", "--detach", *options, "--", "sh", "-c", SCRIPT, rack.binary, cwd=rack.root)

        def ask():
            (rack.root / "status").unlink(missing_ok=True)
            (rack.root / "ask").touch()
            until("the service's command", (rack.root / "status").exists)
            return int((rack.root / "status").read_text()), (rack.root / "said").read_text().strip()

        need(ask()[0] == 0, "the service can use the cluster at first")
        if not CONTROL:
            until("a move", lambda: rack.show("move", "--tenant", "web", "agent").returncode == 0)
        status, said = ask()
        return status != 0, f"its command gave {status} and said {said!r}"


main(test)
