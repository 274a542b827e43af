#!/usr/bin/env python3
# id: outside-1
"""Writes stall. The NBD client drops its connection, reconnects, sends them again, and then writes and flushes newer data.
The dropped connection's writes must not land on top. With CONTROL=1 nothing stalls."""

from trial import *

fw("up", "--detach")
fw("volume", "create", "v", "--size", "64MiB")
uri = fw("export", "v")
lost = 0
for v in 10, 20, 30:
    until("health", lambda: row("volumes", "v")["state"] == "healthy")
    blades = [] if CONTROL else [pid(name) for name in row("volumes", "v")["blades"]]
    first, sent = Nbd(uri), 0
    first.write(0, 1, 1)
    send(signal.SIGSTOP, *blades)
    while sent < 4096:
        first.ask(1, sent, 16, pages(sent, 16, v))
        sent += 16
    time.sleep(0.4)
    first.s.close()
    second, last = Nbd(uri), sent - 16
    second.ask(1, last, 16, pages(last, 16, v))
    send(signal.SIGCONT, *blades)
    second.answer()
    second.write(last, 16, v + 1)
    second.flush()
    time.sleep(2)
    got = second.read(last, 16)
    lost += sum(got[k * P :][:P] != page(last + k, v + 1) for k in range(16))
    second.s.close()
verdict(lost, f"{lost} of 48 acknowledged and flushed pages went back to older data")
