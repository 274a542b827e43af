# id: upgrade-9 at 0ef09670
"""`logs --follow` must go on showing a service's output after `apply` has restarted it, or else end or say why not.

CONTROL=1 has the service restart because it was killed."""

import os
import signal

from harness import CONTROL, main, need, until, wait
from tenant_files import FileRack, service


def test():
    with FileRack() as rack, open(rack.root / "seen", "w") as out:
        version, seen = rack.root / "version", rack.root / "seen"
        script = "v=$(cat version); for n in $(seq 500); do echo $v; sleep 0.2; done"
        version.write_text("one")
        rack.write(service("a", script))
        need(rack.show("apply", rack.file).returncode == 0, "the first apply")
        follower = rack.launch(*rack.argv("--tenant", "web", "logs", "a", "--follow"), stdout=out, stderr=out)
        until("its first line", seen.read_text)
        version.write_text("two")
        if CONTROL:
            os.kill(rack.running()["a"]["pid"], signal.SIGKILL)
        else:
            rack.write(service("a", script + "; true"))
            need(rack.show("apply", rack.file).returncode == 0, "the second apply")
        until("the new output", lambda: "two" in rack("--tenant", "web", "logs", "a"))
        has_told = wait(lambda: set(seen.read_text().split()) != {"one"} or follower.poll() is not None, 10)
        return not has_told, f"10 s after the restart, the follower has shown only {set(seen.read_text().split())}"


main(test)
