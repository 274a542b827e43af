"""Every folder goes back to before a revocation, so nothing shows the loss. A new `--revoke` must end the key that was issued
after the forgotten one, though that was given under a clock that ran a day ahead. CONTROL=1 keeps the folders.
"""

import shutil

from harness import CONTROL, Rack, main, need, sh
from old_logs import SMALL

AHEAD = """
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *now) {
    int result = syscall(SYS_clock_gettime, clock, now);
    if (clock == CLOCK_REALTIME) now->tv_sec += 86400;
    return result;
}
"""


def test():
    with Rack(*SMALL) as rack:
        key, parts, saved, ahead = rack.path("ann.key"), rack.dir / "parts", rack.path("saved"), rack.path("ahead.so")
        works = lambda: not rack.attempt("region", "list", env=rack.env | {"FATEWIRE_CREDENTIALS": key}).returncode
        sh("gcc", "-shared", "-fPIC", "-o", ahead, "-xc", "-", input=AHEAD)
        rack("down")
        sh("cp", "-a", parts, saved)
        rack.up_again()
        rack("credentials", "--tenant", "ann", "--revoke", env=rack.env | {"LD_PRELOAD": ahead})
        rack("credentials", "--tenant", "ann", "--out", key)
        need(works(), "the key does not work")
        rack("down")
        if not CONTROL:
            shutil.rmtree(parts)
            sh("cp", "-a", saved, parts)
        rack.up_again()
        rack("credentials", "--tenant", "ann", "--revoke")
        return works(), "the key was revoked, and then tried"


main(test)
