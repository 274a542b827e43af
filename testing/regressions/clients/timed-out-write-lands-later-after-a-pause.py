#!/usr/bin/python3
# id: access-19
"""On one host, with no network fault: after both switches are paused for 32 s, an NBD write that timed out lands on top of later flushed ones.

CONTROL=1 makes no write in the first 31 s. An argument picks another fault (stop-disks, pause-disks, no-majority); those hold."""

import os
import signal
import sys
import time
from collections import Counter

import nbd

sys.dont_write_bytecode = True
from harness import CONTROL, SetUpFailed
from regressions.clients.area import main_with_rack

FAULT, PAGES = (sys.argv[1:] + ["pause-switches"])[0], 200


def body(rack):
    rack.up()
    rack.fw("volume", "create", "v", "--size", "16MiB")
    (uri,) = rack.export("v")
    old, new = nbd.NBD(), nbd.NBD()
    for it in (old, new):
        it.connect_uri(uri)
        it.pwrite(b"1" * 4096 * PAGES, 0)
    old.flush()
    parts = {"pause-switches": ["r0-switch0", "r0-switch1"], "no-majority": ["ctl0", "ctl1"]}.get(
        FAULT, ["r0-disk0", "r0-disk1"]
    )
    pids = rack.signal(signal.SIGTERM if FAULT == "stop-disks" else signal.SIGSTOP, *parts)
    if FAULT == "no-majority":
        rack.crash("r0-disk0")
    time.sleep(1)
    try:
        time.sleep(30) if CONTROL else old.pwrite(b"2" * 4096 * PAGES, 0)
        if not CONTROL:
            raise SetUpFailed("the write did not time out")
    except nbd.Error:
        pass
    cookies = [
        new.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"3" * 4096)), page * 4096)
        for page in reversed(range(PAGES))
    ]
    for _ in range(20):
        new.poll(50)
    rack.start(*parts) if FAULT == "stop-disks" else [os.kill(pid, signal.SIGCONT) for pid in pids]
    for cookie in cookies:
        while not new.aio_command_completed(cookie):
            new.poll(-1)
    new.flush()
    time.sleep(2)
    found = dict(Counter([chr(it) for it in new.pread(4096 * PAGES, 0)[::4096]]))
    return list(found) != ["3"], f"{FAULT}: {found}"


main_with_rack(body)
