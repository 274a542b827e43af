#!/usr/bin/python3
# id: eleventh-3
"""An ordinary user's program forbids inspection, and discards a range whose last page is locked. Another thread sees that the
first page has gone, and writes to it. Under `run`, the page is discarded again. CONTROL=1 allows inspection."""

import os
import sys

sys.dont_write_bytecode = True
import shutil

from harness import CONTROL, FATEWIRE, SetUpFailed, sh
from regressions.clients.area import main_with_rack

NOBODY = 65534
SOURCE = os.path.join(os.path.dirname(os.path.abspath(__file__)), "rewriter.c")


def body(rack):
    rack.up()
    rack.fw("credentials", "--tenant", "alice", "--out", "key")
    os.chown("key", NOBODY, NOBODY)
    shutil.copy(FATEWIRE, "fatewire")
    sh("gcc", "-O2", "-pthread", SOURCE, "-o", "rewriter")
    user = {"user": NOBODY, "group": NOBODY, "env": os.environ | {"FATEWIRE_CREDENTIALS": rack.path("key")}}
    command = "./rewriter", str(int(CONTROL))
    if sh(*command, check=False, **user).returncode:
        raise SetUpFailed("the program fails natively")
    done = sh("./fatewire", "run", "--local", "16MiB", "--", *command, check=False, **user)
    if done.returncode not in (0, 1, 123):
        raise SetUpFailed(done.stderr)
    return done.returncode != 0, f"status {done.returncode}: {done.stdout.strip() or 'no write was lost'} {done.stderr}"


main_with_rack(body)
