"""A seal takes the tenants' users away. A service that root has detached for a tenant whose user is `nobody` must not start as
root when the loss is accepted. It starts again once the tenant has its user back. CONTROL=1 keeps the logs."""

from harness import CONTROL, Rack, expect, main, until, wait
from regressions.controller.old_logs import SMALL, copy_logs, put_logs_back


def test():
    with Rack(*SMALL) as rack:
        rack.root.chmod(0o755)
        users = lambda: [it for it in rack("logs", "--tenant", "ann", "web").split() if it in ("root", "nobody")]
        rack.spec("version = 1\n[class.service]\nrestart = true\n")
        rack("tenant", "user", "ann", "nobody")
        options = "--tenant", "ann", "--name", "web", "--fate", "service", "--local", "16MiB"
        rack("run", "--detach", *options, "--", "sh", "-c", "id -un; exec sleep 600", cwd="/")
        until("the service", users)
        rack("down")
        copy_logs(rack)
        rack.up_again()
        until("its second start", lambda: len(users()) == 2)
        rack("down")
        if not CONTROL:
            put_logs_back(rack)
        expect("the rack is sealed", rack.up_and_accept(), not CONTROL)
        wait(lambda: len(users()) > 2, 3)
        rack("tenant", "user", "ann", "nobody")
        until("its third start", lambda: len(users()) > 2)
        return "root" in users(), f"the service has run as {users()}"


main(test)
