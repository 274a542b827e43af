"""After an accepted loss, no service of a tenant other than `default` may start until `tenant user` has been given again.

The log has forgotten both the tenant's user and its services, and the operator gives the lost `apply` again. MODE=wiped loses the
whole log, and CONTROL=1 keeps it."""
# id: ops-4 at 27a980e6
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
