#!/usr/bin/python3
"""A cluster runs for a while with its clock a day ahead, and is then restored from a backup and goes on. Later one blade gets
its folder from that abandoned history.

The abandoned copy must not overwrite the flushed writes on its mirror. CONTROL=1 leaves that folder alone.
"""

from harness import CONTROL, SetUpFailed
from regressions.storage.area import main_with_rack, sh
from regressions.storage.backups import REPLICAS, back_up, put_back, reads, write

ABANDONED, CURRENT = "r0-disk0", "r0-disk1"
AHEAD = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
int clock_gettime(clockid_t clock, struct timespec *now) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(clock, now);
    if (clock == CLOCK_REALTIME) now->tv_sec += 86400;
    return result;
}
"""


def test(rack):
    (rack.root / "ahead.c").write_text(AHEAD)
    sh("gcc", "-shared", "-fPIC", "-o", rack.path("ahead.so"), rack.path("ahead.c"))
    rack.up(storage=2)
    rack.fw("volume", "create", "v", "--size", "1MiB")
    write(rack, 1)
    rack.fw("down")
    everything = [*REPLICAS, ABANDONED, CURRENT]
    back_up(rack, "first", everything)

    rack.env["LD_PRELOAD"] = rack.path("ahead.so")
    rack.up_again()
    write(rack, 2)
    rack.fw("down")
    del rack.env["LD_PRELOAD"]
    back_up(rack, "ahead", [ABANDONED])

    put_back(rack, "first", everything)
    rack.up_again()
    write(rack, 3)
    rack.fw("down")
    put_back(rack, "ahead", [] if CONTROL else [ABANDONED])
    rack.up_and_accept()
    if not rack.wait(lambda: rack.volume("v")["state"] == "healthy" or rack.has_forked("v")):
        raise SetUpFailed(f"the volume neither serves nor asks: {rack.volume('v')}")
    if rack.has_forked("v"):
        rack.fw("volume", "choose", "v", CURRENT)
    is_current = reads(rack, 3)
    return not is_current, f"the volume has its last flushed pages: {is_current}"


main_with_rack(test)
