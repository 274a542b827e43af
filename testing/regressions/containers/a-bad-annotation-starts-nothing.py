#!/usr/bin/env python3
"""The error names the cause, on stderr and in runc's log, and no container or task is made."""

import json
import os

from harness import expect
from regressions.containers.area import play

MISTAKES = [
    ({"local": "plenty"}, "fatewire.local"),
    ({"local": "1KiB"}, "at least"),
    ({"lokal": "64MiB"}, "fatewire.lokal"),
    ({"stall": "5%"}, "fixed cap"),
    ({"fate": "unheard"}, "unheard"),
    ({"tenant": "two words"}, "two words"),
    ({"dir": "/run/nowhere"}, "/run/nowhere"),
]


def scene(yard, _):
    log = yard.folder / "log.json"
    for notes, cause in MISTAKES:
        bundle = yard.bundle("box", "true", **notes)
        status, said = yard.call(yard.runtime, "--log", log, "--log-format", "json", "create", "-b", bundle, "box")
        logged = json.loads(log.read_text().splitlines()[-1])["msg"]
        expect(f"{notes} gave {said!r}", (status, cause in said, cause in logged), (1, True, True))
        expect("what is left", (os.listdir("/run/runc"), yard.task("box")), ([], {}))


play(scene)
