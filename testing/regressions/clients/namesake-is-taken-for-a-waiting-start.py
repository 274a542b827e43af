#!/usr/bin/python3
# id: record-1
# variants: MODE=stopped
"""A service waits for a mount of another tenant, and its owner runs a foreground task of the same name. That task is taken
for the service's, so its clean end removes the service for good.

With MODE=stopped the service is stopped first, as the manual advises, and the foreground task gets SIGTERM.
CONTROL=1 uses another name."""

import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness import CONTROL, until, wait
from regressions.clients.area import main_with_rack


def body(rack):
    rack.fw("up", "--detach", "--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 2)
    Path("fate.toml").write_text("version = 1\n[class.service]\nrestart = true\n")
    rack.fw("fate", "apply", "fate.toml")
    rack.fw("--tenant", "other", "volume", "create", "data", "--size", "32MiB")
    rack.mount("data", rack.path("m"), "m", "--tenant", "other")
    run = "run", "--local", "16MiB", "--name"
    rack.fw(*run, "web", "--detach", "--fate", "service", "--", "sleep", "1000", cwd="m")
    rack.fw("down")
    rack.up_again()
    until("the service to wait", lambda: "is waiting for a volume" in rack.fw("logs", "web", check=False).stdout, 30)

    stopped = os.environ.get("MODE") == "stopped"
    if stopped:
        rack.fw("stop", "web")
    by_hand = rack.fw(*run, "other" if CONTROL else "web", "--", "sleep", "0.5", check=False)
    said = f"the foreground task gave {by_hand.returncode} {by_hand.stderr.strip()!r}"
    if stopped:
        return by_hand.returncode != 0, said
    gone = wait(lambda: not any(it.get("services_down") for it in rack.status()["racks"]), 2)
    return bool(gone), f"{said}, and the service {'is gone' if gone else 'still waits'}"


main_with_rack(body)
