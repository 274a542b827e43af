#!/usr/bin/python3
# variants: USERS=own
"""Where mounts are private, a task with `--map` misses a tmpfs that is mounted later, and saves to the folder beneath.

Its write must fail, and work again once that is unmounted. USERS=own runs it in a user namespace, as an ordinary user's is.
CONTROL=1 leaves `--map` out."""

import os
import subprocess
import sys

sys.dont_write_bytecode = True
from harness import CONTROL, FATEWIRE, sh, wait
from regressions.clients.area import main_with_rack


def body(rack):
    sh("mount", "--make-rprivate", "/")  # Within this script's own namespace.
    rack.up()
    rack.fw("region", "create", "board", "--size", "1MiB")
    os.mkdir("m")
    user = ["unshare", "--map-user=1000", "--map-group=1000"] if os.environ.get("USERS") else []
    run = *user, FATEWIRE, "run", "--local", "32MiB", *([] if CONTROL else ["--map", "board:board"])
    script = "echo; while read name; do touch m/$name; echo $?; done"
    job = subprocess.Popen([*run, "--", "sh", "-c", script], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    job.stdout.readline()

    def saves(name):
        print(name, file=job.stdin, flush=True)
        return job.stdout.readline() == "0\n"

    def has_noticed():
        with open(f"/proc/{job.pid}/mountinfo") as mounts:
            return f" {rack.path('m')} " in mounts.read()

    sh("mount", "-t", "tmpfs", "later", "m")
    wait(has_noticed, 3)
    is_lost = saves("during") and not os.path.exists("m/during")
    sh("umount", "m")
    recovers = wait(lambda: saves("after"), 10)
    return is_lost or not recovers, f"the folder beneath has {os.listdir('m')}"


main_with_rack(body)
