#!/usr/bin/python3
# id: volumes-5
"""A service waits for a folder whose volume is gone. The manual's remedy, to stop it and start it again, stalls, because
`stop` leaves the waiting process behind. CONTROL=1 keeps the mount, so that the service does not wait."""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from harness import CONTROL, wait
from regressions.clients.area import main_with_rack


def body(rack):
    rack.up()
    Path("fate.toml").write_text("version = 1\n[class.service]\nrestart = true\n")
    rack.fw("fate", "apply", "fate.toml")
    rack.fw("tenant", "user", "other", "root")
    # A service keeps only its own tenant's mounts from being stopped.
    owner = "--tenant", "other"
    rack.fw("volume", "create", "data", "--size", "32MiB", *owner)
    rack.mount("data", rack.path("m"), "m", "--fate", "service", *owner)
    start = "run", "--detach", "--name", "web", "--fate", "service", "--local", "16MiB", "--", "sleep", "1000"
    rack.fw(*start, cwd="m")
    if not CONTROL:
        rack.fw("stop", "m")
        rack.fw("volume", "delete", "data", *owner)
    rack.fw("down")
    rack.up_again()
    wait(lambda: "is waiting for a volume" in rack.fw("logs", "web", check=False).stdout, 3)
    rack.fw("stop", "web")
    began = time.time()
    rack.fw(*start)
    took, log = time.time() - began, rack.fw("logs", "web").stdout.strip()
    return took > 5 and "last start" in log, f"the new start took {took:.1f} s; its log has {log!r}"


main_with_rack(body)
