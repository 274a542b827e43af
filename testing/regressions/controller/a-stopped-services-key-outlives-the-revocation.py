# id: control-10 at 0ef09670
"""After `--revoke` and then `stop`, as docs/tenants.md advises for a stolen key, nothing of that service's still works.

The old key has started a service that saves its credentials, and crashes every two seconds. The operator stops it a few
seconds after the revocation. The saved file then tries to delete a volume.
CONTROL=1 stops the service before the revocation.
"""

import time

from harness import CONTROL, Rack, main, until
from old_logs import SMALL


def test():
    with Rack(*SMALL) as rack:
        holding = lambda file: {"env": rack.env | {"FATEWIRE_CREDENTIALS": rack.path(file)}, "cwd": rack.root}
        rack.spec("version = 1\n[class.service]\nrestart = true\n")
        rack("volume", "create", "data", "--size", "1MiB", "--tenant", "alice")
        rack("credentials", "--tenant", "alice", "--out", rack.path("old.key"))
        program = 'cp "$FATEWIRE_CREDENTIALS" next && mv next saved.key; sleep 2; kill -9 $$'
        rack("run", "--detach", "--fate", "service", "--name", "web", "--local", "16MiB", "--", "sh", "-c", program, **holding("old.key"))
        until("the first start", (rack.root / "saved.key").exists)
        steps = [("credentials", "--revoke"), ("stop", "web")]
        for words in steps[:: -1 if CONTROL else 1]:
            rack.attempt(*words, "--tenant", "alice") if "stop" in words else rack(*words, "--tenant", "alice")
            time.sleep(4)
        running = [it["name"] for it in rack.rows("tasks") if it["state"] == "running"]
        deletion = rack.attempt("volume", "delete", "data", **holding("saved.key"))
        return not deletion.returncode, f"with {len(running)} tasks running, the saved key got: {(deletion.stdout + deletion.stderr).strip()}"


main(test)
