"""`run` must forward a `sigqueue` with its value. CONTROL=1 runs the program natively."""
# id: recover-5 at 27a980e6
# variants: FATEWIRE_GATE=off

import ctypes
import signal

from forgetting import SMALL
from harness import CONTROL, PIPED, Rack, finish, main, need, sh

PROGRAM = r"""
#include <signal.h>
#include <stdio.h>
int main(void) {
    sigset_t set; siginfo_t info;
    sigemptyset(&set), sigaddset(&set, SIGRTMIN + 1), sigprocmask(SIG_BLOCK, &set, 0);
    puts("ready"), fflush(stdout);
    sigwaitinfo(&set, &info);
    printf("%s %d\n", info.si_code == SI_QUEUE ? "queued" : "plain", info.si_value.sival_int);
}
"""


def test():
    with Rack(*SMALL) as rack:
        sh("gcc", "-x", "c", "-", "-o", rack.path("waiter"), input=PROGRAM)
        waiter = rack.launch(*([] if CONTROL else rack.argv("run", "--local", "64MiB", "--")), rack.path("waiter"), **PIPED)
        need(waiter.stdout.readline() == "ready\n", "the program did not start")
        ctypes.CDLL(None).sigqueue(waiter.pid, signal.SIGRTMIN + 1, ctypes.c_long(42))
        ended = finish(waiter, 10)
        return ended != (0, "queued 42"), f"the program ended with {ended}"


main(test)
