#!/usr/bin/python3
# id: access-5
"""A service whose working folder is a mount is restarted before that mount, and saves into the host's folder beneath it for good.

`cd MOUNT; fatewire run --detach -- redis-server`, both with `restart = true`. Redis has no file there yet. The mount's processor
and Redis's are stopped with `down`, and come back with `up`. Redis then confirms SAVE. CONTROL=1 has Redis save once before
`down`, so that the rack knows that it uses the mount."""

import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness import CONTROL, say, sh, until
from regressions.clients.area import main_with_rack

PAIRS = 3


def body(rack):
    rack.up()
    Path("fate.toml").write_text("version = 1\n[class.service]\nrestart = true\n")
    rack.fw("fate", "apply", "fate.toml")
    ask = lambda n, *words: sh("redis-cli", "-s", rack.path(f"{n}.sock"), *words, check=False).stdout.strip()
    for n in range(PAIRS):
        rack.fw("volume", "create", f"v{n}", "--size", "32MiB")
        rack.mount(f"v{n}", rack.path(f"m{n}"), f"m{n}", "--fate", "service")
        rack.fw(
            "run",
            "--detach",
            "--name",
            f"redis{n}",
            "--fate",
            "service",
            "--local",
            "64MiB",
            "--",
            "redis-server",
            "--port",
            "0",
            "--unixsocket",
            rack.path(f"{n}.sock"),
            "--save",
            "",
            cwd=f"m{n}",
        )
        until("Redis", lambda n=n: ask(n, "ping") == "PONG", 10)
        if CONTROL:
            ask(n, "save")
    rack.fw("down")
    rack.up_again()
    until(
        "health",
        lambda: (
            ": healthy; tasks running: 6" in rack.fw("status").stdout
            and all(os.path.ismount(f"m{n}") for n in range(PAIRS))
        ),
        30,
    )
    lost = []
    for n in range(PAIRS):
        until("Redis", lambda n=n: ask(n, "ping") == "PONG", 10)
        answers = ask(n, "set", "key", "precious"), ask(n, "save")
        rack.fw("stop", f"redis{n}")
        on_volume = os.path.exists(f"m{n}/dump.rdb") and b"precious" in Path(f"m{n}/dump.rdb").read_bytes()
        rack.fw("stop", f"m{n}")
        say(f"redis{n}: {answers}; on the volume: {on_volume}; in the folder beneath: {os.listdir(f'm{n}')}")
        if answers == ("OK", "OK") and not on_volume:
            lost.append(n)
    return bool(lost), f"{len(lost)} of {PAIRS} confirmed saves are not on the volume"


main_with_rack(body)
