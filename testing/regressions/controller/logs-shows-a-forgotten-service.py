# id: control-11 at 0ef09670
"""`logs` shows the running service's output, also after the log has forgotten an earlier service of its name.

A service runs on host q. The logs go back to before it, and it is detached again, now on host p.
CONTROL=1 stops the first service, and leaves the logs alone.
"""

import time

from harness import CONTROL, SpreadRack, main, until
from old_logs import REPLICAS, copy_logs, put_logs_back

SHARES = {
    "p": 'controllers = ["ctl0", "ctl1", "ctl2"]\nracks.0 = { switches = 2, processors = 1, memory = 2, storage = 2 }',
    "q": "racks.0 = { processors = 1 }",
}


def test():
    with SpreadRack(SHARES) as rack:

        def restart_replicas(meanwhile=lambda _: None):
            rack.kill(*REPLICAS)
            meanwhile(rack)
            rack.start(*REPLICAS)
            rack.accept_loss()
            until("service", lambda: "healthy" in rack.attempt("status").stdout)

        def detach(host, text):
            words = "--name", "web", "--on", f"{host}-r0-proc0", "--", "sh", "-c", f"echo {text}; exec sleep 999"
            rack[host]("run", "--detach", "--local", "16MiB", *words)

        restart_replicas(copy_logs)
        # Each leader skips a random number of ids. More of them only make the outcome surer.
        for _ in range(5):
            restart_replicas()
        detach("q", "earlier")
        if CONTROL:
            rack("stop", "web")
        else:
            restart_replicas(put_logs_back)
        time.sleep(3)
        detach("p", "present")
        time.sleep(1)
        shown = rack("logs", "web")
        return "present" not in shown, f"the running service has printed 'present', and `logs` shows {shown!r}"


main(test)
