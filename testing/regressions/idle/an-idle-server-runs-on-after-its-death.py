# id: idle-8 at 0ef09670
"""A server's class gives it SIGTERM, and SIGKILL a second later. It has rested for some seconds when its processor blade is killed.
SIGTERM wakes its epoll loop, which hangs the pager as in idle-4, just after that has dismissed the guard. So nothing freezes or kills
the program, and its heartbeats go on for good. It is the same with FATEWIRE_GATE=off, or under the gate with FAULT=pause, where the blade pauses for 3 s.
With CONTROL=1 the cap holds all of its memory."""
import os
import resource
import signal
import time

from harness import CONTROL, PagingRack, main, read_proc, until

resource.setrlimit(resource.RLIMIT_CORE, (0, 0))


def test():
    with PagingRack("--processors", 1, "--memory", 2, "--storage", 0, "--pipelines", 1) as rack:
        rack.spec('version = 1\n[class.soft]\nsignal = "SIGTERM"\ngrace = "1s"\n')
        options = "--name", "server", "--fate", "soft"
        run = rack.run("256MiB" if CONTROL else "8MiB", rack.build("leader.c"), options=options, stdout=open(rack.path("beats"), "w"), stderr=None)  # noqa: SIM115
        beats = lambda: os.path.getsize(rack.path("beats"))
        until("the first heartbeat", beats)
        program = os.pidfd_open(rack.task("server")["pid"])
        time.sleep(8)
        if os.environ.get("FAULT") == "pause":
            rack.signal(signal.SIGSTOP, "r0-proc0"), time.sleep(3), rack.signal(signal.SIGCONT, "r0-proc0")
        else:
            rack.kill("r0-proc0")
        until("the declaration", lambda: rack.task("server")["state"] == "failed")
        time.sleep(15)
        before = beats()
        time.sleep(10)
        late, place = beats() - before, read_proc(run.pid, "wchan")
        if run.poll() is None:
            signal.pidfd_send_signal(program, signal.SIGKILL)
    return late, f"{late} heartbeats came from 15 s to 25 s after the task was declared dead, with `run` in {place!r}"


main(test)
