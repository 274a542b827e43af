#!/usr/bin/env python3
# id: outside-1
"""Writes stall. The NBD client drops its connection, reconnects, sends them again, and then writes and flushes newer data.
The dropped connection's writes must not land on top. With CONTROL=1 nothing stalls."""

import os
import signal
import time

from harness import CONTROL, PAGE, verdict
from regressions.outside.area import Nbd, page, pages, started_rack, until

rack = started_rack()
rack("volume", "create", "v", "--size", "64MiB")
uri = rack("export", "v")
lost = 0
for v in 10, 20, 30:
    until("health", lambda: rack.volume("v")["state"] == "healthy")
    blades = [] if CONTROL else [rack.part(name)["pid"] for name in rack.volume("v")["blades"]]
    first, sent = Nbd(uri), 0
    first.write(0, 1, 1)
    for pid in blades:
        os.kill(pid, signal.SIGSTOP)
    while sent < 4096:
        first.ask(1, sent, 16, pages(sent, 16, v))
        sent += 16
    time.sleep(0.4)
    first.s.close()
    second, last = Nbd(uri), sent - 16
    second.ask(1, last, 16, pages(last, 16, v))
    for pid in blades:
        os.kill(pid, signal.SIGCONT)
    second.answer()
    second.write(last, 16, v + 1)
    second.flush()
    time.sleep(2)
    got = second.read(last, 16)
    lost += sum(got[k * PAGE :][:PAGE] != page(last + k, v + 1) for k in range(16))
    second.s.close()
verdict(lost, f"{lost} of 48 acknowledged and flushed pages went back to older data")
