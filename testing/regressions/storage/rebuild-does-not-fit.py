#!/usr/bin/python3
# id: ops-2
# variants: MODE=catch-up MODE=busy
"""A volume is rebuilt on a blade whose disk is too small for it. That blade exits, and takes its other volume's copy along.

The rebuild must go to the blade that has room. With MODE=busy a client overwrites the volume meanwhile, from the end.
With MODE=catch-up there is no such blade, and the small one returns to a volume that has grown. It must keep running,
and catch up once it has room. CONTROL=1 gives it a large disk.
"""

import os
import shutil

from harness import CONTROL, MIB, SetUpFailed
from harness.disks import connect
from regressions.storage.area import check, fill, main_with_rack, sh

SMALL, PAGES = "r0-disk1", 24_000


def test(rack):
    def disk(part):
        if part == SMALL:
            rack.own_disk(part, 400)

    is_catch_up, ballast = os.environ.get("MODE") == "catch-up", rack.folder(SMALL) / "ballast"
    rack.up(storage=2 if is_catch_up else 4, disks=disk)
    if not CONTROL:
        free = shutil.disk_usage(rack.folder(SMALL)).free
        sh("fallocate", "--length", str(free - 80 * MIB), str(ballast))
    mirror = SMALL if is_catch_up else "r0-disk2"
    rack.fw("volume", "create", "small", "--size", "1MiB", "--on", f"r0-disk0,{SMALL}")
    rack.fw("volume", "create", "large", "--size", "128MiB", "--on", f"r0-disk0,{mirror}")
    small, large = map(connect, rack.export("small", "large"))
    fill(small, 0, 256), small.flush()
    if is_catch_up:
        rack.kill(SMALL)
    fill(large, 0, PAGES), large.flush()

    if is_catch_up:
        rack.start(SMALL, check=False)
    else:
        rack.fw("drain", "r0-disk3")
        rack.kill(mirror)
        rack.fw("drain", mirror, "--no-wait")

    def is_settled():
        return not rack.pid(SMALL) or rack.part(SMALL)["cause"] or rack.volume("large")["state"] == "healthy"

    at = PAGES
    while os.environ.get("MODE") == "busy" and at > 0 and not is_settled():
        at -= 2000
        fill(large, at, 2000)
    if not rack.wait(is_settled, 60):
        return True, f"the rebuild neither ends nor says why: {rack.volume('large')}"
    if not rack.pid(SMALL):
        return True, f"{SMALL} has exited: {rack.log(SMALL).splitlines()[-1]}"
    if not CONTROL and "did not fit" not in (rack.part(SMALL)["cause"] or ""):
        raise SetUpFailed(f"the rebuild did not meet a full disk: {rack.part(SMALL)}")
    # The copy that was given up must not keep the volume from growing, nor the blade from serving.
    fill(large, PAGES, 256), large.flush()
    rack.healthy("small")
    fill(small, 0, 256, 1), small.flush()

    if is_catch_up:
        ballast.unlink(missing_ok=True)
        rack.fw("restart", SMALL, "--force")
    else:
        rack.fw("undrain", "r0-disk3")
    rack.healthy("large"), rack.healthy("small")
    rack.kill("r0-disk0")
    wrong = [check(large, 0, PAGES + 256), check(small, 0, 256, 1)]
    return wrong != [([], [])] * 2, f"without the first copies, the failed and wrong pages are {str(wrong)[:200]}"


main_with_rack(test)
