"""After an accepted loss, no service of a tenant other than `default` may start until `tenant user` has been given again.

Promise: "No service of a tenant that had a user, or of any other but `default`, starts until `tenant user` has named its user
again, or none" (docs/restoring.md; CHANGELOG.md says the same).

The tenant ann gets her user and her file after the logs were copied. The logs are put back, the operator accepts the loss, and
gives the lost `apply` again. The service starts at once, as root, and can read the cluster's secret. MODE=wiped shows the same
for every tenant when the logs are lost.

Cause (read): the seal marks only the tenants that the old log knows, by a service or a user
(crates/core/control-state/src/roll_call.rs:148). The tenant whose `tenant user` was itself lost is the one that it misses.

CONTROL=1 keeps the logs."""
# id: ops-4 at 27a980e6
# expected to fail: After `--accept-loss`, `apply` runs a tenant's service as root.
# loss: security
# variants: MODE=wiped

import shutil

from harness import CONTROL, MODE, Rack, main, need, say, sh, until, wait

SHAPE = "--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 1
REPLICAS = "ctl0", "ctl1", "ctl2"
FILE = """tenant = "ann"
[service.web]
command = ["sh", "-c", "echo ran-as-$(id -un); cat $FATEWIRE_DIR/secrets/authority >/dev/null 2>&1 && echo read-the-secret; exec sleep 600"]
local = "16MiB"
folder = "/"
"""


def test():
    with Rack(*SHAPE) as rack:
        output = lambda: rack.attempt("logs", "--tenant", "ann", "web").stdout.split()
        (file := rack.root / "ann.toml").write_text(FILE)
        rack("volume", "create", "data", "--size", "8MiB", "--tenant", "ann")
        rack("down")
        for name in REPLICAS:
            sh("cp", "-a", rack.folder(name), rack.root / name)
        rack.up_again()
        rack("tenant", "user", "ann", "nobody")
        rack("apply", file)
        need(until("the service", output) == ["ran-as-nobody"], "the service runs as its tenant's user")
        rack("down")
        for name in () if CONTROL else REPLICAS:
            shutil.rmtree(rack.folder(name))
            if MODE != "wiped":
                sh("cp", "-a", rack.root / name, rack.folder(name))
        need(rack.up_and_accept() != CONTROL, "the seal")

        again = rack.attempt("apply", file)
        say("apply:", again.returncode, again.stdout, again.stderr)
        wait(lambda: "read-the-secret" in output(), 3)
        return "ran-as-root" in output(), f"the service has printed {output()}"


main(test)
