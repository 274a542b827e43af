#!/usr/bin/python3
# id: connect-8
"""One NBD command writes zeros for 36 s on a healthy rack with little bandwidth, and every page is answered promptly.
Another client merely asks for the export's size and disconnects, and the write gets EIO. CONTROL=1 does not ask.
Needs python3-libnbd."""


import sys
import threading
import time

import nbd

sys.dont_write_bytecode = True
from harness import CONTROL, MIB, sh
from regressions.clients.area import main_with_rack


def body(rack):
    rack.up()
    rack.fw("region", "create", "data", "--size", "128MiB")
    (uri,) = rack.export("data")
    rack.fw("fabric", "--bandwidth", "2MB/s")
    writer, done = nbd.NBD(), threading.Event()
    writer.connect_uri(uri)

    def probe():
        done.wait(29)
        while not done.wait(0.02):
            sh("nbdinfo", "--size", uri, check=False)

    if not CONTROL:
        threading.Thread(target=probe, daemon=True).start()
    began = time.time()
    try:
        writer.zero(68 * MIB, 0, nbd.CMD_FLAG_NO_HOLE)
        return False, f"the write took {time.time() - began:.1f} s"
    except nbd.Error as error:
        return True, f"after {time.time() - began:.1f} s: {error}"
    finally:
        done.set()


main_with_rack(body)
