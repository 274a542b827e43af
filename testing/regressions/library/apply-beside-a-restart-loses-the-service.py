# id: library-13 at 0ef09670
"""`restart` keeps all tasks, and to the rest of the rack a handover is a short pause.

A tenant applies a changed file while the operator restarts the processor blades, up to 40 times.
CONTROL=1 restarts them after `apply` has returned. An `apply` that fails and leaves the service running is fine."""

import random
import time

from harness import CONTROL, PIPED, Rack, main, wait


def test():
    with Rack("--processors", 2, "--memory", 2, "--pipelines", 2) as rack:
        rack.spec("[class.svc]\nrestart = true\n")
        file, end = rack.root / "web.toml", time.monotonic() + 50
        for nth in range(41):
            file.write_text(f'tenant = "web"\n[service.a]\ncommand = ["sleep", "{1000 + nth}"]\nlocal = "32MiB"\nfate = "svc"\n')
            apply = rack.launch(*rack.argv("apply", file), **PIPED)
            apply.wait(30) if CONTROL or not nth else time.sleep(random.uniform(0, 0.03))
            rack("restart", *random.sample(["r0-proc0", "r0-proc1"], 2))
            said = apply.communicate(timeout=50)[0].strip()
            if not wait(lambda: rack.task("a")["state"] == "running", 8):
                return True, f"after round {nth} the service is gone, and `status` says {rack('status').splitlines()[0]!r}; `apply` said {said!r}"
            if time.monotonic() > end:
                break
        return False, f"the service outlived {nth} rounds"


main(test)
