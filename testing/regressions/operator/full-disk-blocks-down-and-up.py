#!/usr/bin/python3
# id: tools-14
# variants: MODE=service MODE=up
"""The cluster's folder is on a full XFS, and `data_dir` is on another disk with room. `down` fails and stops nothing.

MODE=service: SIGTERM to `up --respawn`, as from `systemctl stop`, ends it and leaves every part to systemd's SIGKILL.
MODE=up: `up` starts nothing. CONTROL=1 leaves room.
"""

import os

from harness import CONTROL, MODE, need, on_exit, own_network, verdict
from regressions.operator.area import ROOT, Solo, sh, wait

own_network()
sh("truncate", "-s", "300M", ROOT / "image"), sh("mkfs.xfs", "-q", ROOT / "image"), (ROOT / "var").mkdir()
sh("mount", "-o", "loop", ROOT / "image", ROOT / "var")
c = Solo("var/cluster")
c.describe(ROOT / "data")
if MODE == "service":
    service = c.spawn("up", "--respawn", *c.up_argv[2:])
    on_exit(service.kill)
    need(wait(lambda: (c.dir / "locks/.service").exists()), "the service did not start")
else:
    c(*c.up_argv)
c("volume", "create", "v", "--size", "1MiB"), c.fill("v", "mine")
if MODE == "up":
    c("down")
with open(ROOT / "var/filler", "wb", 0) as filler:
    for step in [] if CONTROL else [1 << 24, 1 << 20, 1 << 16, 1 << 12] * 2:
        try:
            while True:
                os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, step)
        except OSError:
            os.fsync(filler.fileno())
for number in range(0 if CONTROL else 100_000):
    try:
        (ROOT / f"var/{number}").write_bytes(b"x" * 4096 if MODE == "up" else b"")
    except OSError:
        break
if MODE == "up":
    verdict(c.show(*c.up_argv).returncode, f"{len(c.pids())} parts run after up")
if MODE == "service":
    service.terminate()
    print("service:", service.wait(30), service.stdout.read().splitlines()[-1])
else:
    c.show("down")
verdict(c.pids(), f"{len(c.pids())} parts still run")
