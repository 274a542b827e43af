"""`down` must run a service's `before_stop` command, also while a run of its `ready` check is slow.

With MODE=restart, `stop` must succeed though the service's blade is restarted during that command. CONTROL=1 has neither trouble."""
# id: K55 at 27a980e6
# variants: MODE=restart

from harness import CONTROL, MODE, PIPED, finish, main, until
from tenant_files import FileRack, service

COMMANDS = """ready = ['sh', '-c', '[ ! -e slow ] || { touch checking; sleep 9; }']
ready_every = '1s'
before_stop = ['sh', '-c', 'touch saving; while [ -e busy ]; do sleep 0.05; done; touch saved']"""


def test():
    with FileRack(1) as rack:
        rack.spec(f"[class.svc]\nrestart = true\nstop_timeout = '{60 if MODE else 6}s'\n")
        rack.write(service("cache", more=COMMANDS))
        rack("apply", rack.file)
        if not CONTROL:
            (rack.root / ("busy" if MODE else "slow")).touch()
        if not (CONTROL or MODE):
            until("the slow check", (rack.root / "checking").exists)
        command = rack.launch(*rack.argv(*(["stop", "--tenant", "web", "cache"] if MODE else ["down"])), **PIPED)
        if MODE and not CONTROL:
            until("the command", (rack.root / "saving").exists)
            rack("restart", "r0-proc0")
            (rack.root / "busy").unlink()
        (status, said), is_saved = finish(command, 60), (rack.root / "saved").exists()
        return status != 0 or not is_saved, f"it exited with {status}, and the command has run: {is_saved}; {said}"


main(test)
