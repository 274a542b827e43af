#!/usr/bin/env python3
# id: outside-1b
# variants: HOW=disconnect HOW=existing HOW=export
"""A client leaves a connection whose writes have stalled, and at once writes newer data to the same pages elsewhere.

HOW=tcp (default): over TCP, with the socket so full that the close cannot reach the export.
HOW=disconnect: the old connection ends with NBD_CMD_DISC, so its writes must all land, but first.
HOW=existing: the newer writes go on a connection that was opened before the old one.
HOW=export: they go through a second export. With CONTROL=1 the old connection sends nothing."""

import os
import signal
import struct
import time

from harness import CONTROL, PAGE, verdict
from regressions.outside.area import Nbd, page, pages, started_rack, until

HOW, PAGES = os.environ.get("HOW", "tcp"), 64
rack = started_rack()
rack("volume", "create", "v", "--size", "64MiB")
uri = rack("export", "v", *(["--listen", "127.0.0.1:0"] if HOW == "tcp" else []))
other = rack("export", "v") if HOW == "export" else uri
lost = 0
for v in 10, 20, 30:
    until("health", lambda: rack.volume("v")["state"] == "healthy")
    blades = [rack.part(name)["pid"] for name in rack.volume("v")["blades"]]
    second = Nbd(other) if HOW == "existing" else None
    first, sent = Nbd(uri), 0
    first.write(0, 1, 1)
    for pid in blades:
        os.kill(pid, signal.SIGSTOP)
    first.s.settimeout(0.2)
    try:
        # The disconnect command must fit the socket, so those writes are short.
        while not CONTROL and (HOW != "disconnect" or sent < 2048):
            if HOW == "disconnect":
                first.s.sendall(struct.pack(">IHHQQI", 0x25609513, 0, 1, 0, sent % PAGES * PAGE, 16) + page(0, v)[:16])
            else:
                first.ask(1, sent % PAGES, 1, page(sent % PAGES, v))
            sent += 1
        first.ask(2)
    except TimeoutError:
        assert HOW != "disconnect", "the socket had no room for the disconnect command"
    first.s.close()
    second = second or Nbd(other)
    second.ask(1, 0, 16, pages(0, 16, v + 1))
    time.sleep(0.1)
    for pid in blades:
        os.kill(pid, signal.SIGCONT)
    second.answer()
    second.flush()
    time.sleep(1)
    got = second.read(0, 16)
    lost += sum(got[k * PAGE :][:PAGE] != page(k, v + 1) for k in range(16))
    if HOW == "disconnect" and not CONTROL:
        lost += second.read(PAGES - 1)[:16] != page(0, v)[:16]
    second.s.close()
verdict(lost, f"{lost} pages lack their last write")
