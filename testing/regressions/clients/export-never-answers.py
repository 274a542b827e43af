#!/usr/bin/python3
# id: clients-10
"""An export whose processor blade is paused and declared dead answers no command, not even with EIO after 30 s.

CONTROL=1 kills the processor blade in place of pausing it."""

import signal
import sys
import time

sys.dont_write_bytecode = True
import nbd
from harness import CONTROL, until
from regressions.clients.area import main_with_rack


def body(rack):
    rack.up()
    rack.fw("volume", "create", "data", "--size", "16MiB")
    handle = nbd.NBD()
    handle.connect_uri(rack.export("data", "--name", "nbd", "--on", "r0-proc0")[0])
    handle.pwrite(b"x" * 4096, 0)
    rack.signal(signal.SIGKILL if CONTROL else signal.SIGSTOP, "r0-proc0")
    until("the export's task to fail", lambda: rack.task("nbd")["state"] == "failed", 20)
    start = time.time()
    try:
        cookie = handle.aio_pread(nbd.Buffer(4096), 0)
        while not handle.aio_command_completed(cookie):
            if time.time() - start > 45:
                return (
                    True,
                    "a read sent after the export's task had failed had no reply and no closed connection for 45 s",
                )
            handle.poll(500)
    except nbd.Error as error:
        return False, f"after {time.time() - start:.1f} s: {error}"
    return True, "a failed export answered a read with success"


main_with_rack(body)
