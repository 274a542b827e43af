#!/usr/bin/python3
"""One memory blade runs for a millisecond in every twenty. Every write to a region with a copy there waited for it, and `status`
stayed healthy and moved nothing. CONTROL=1 leaves the blade alone."""

import os
import signal
import statistics
import sys
import threading
import time

import nbd

sys.dont_write_bytecode = True
from harness import CONTROL
from regressions.clients.area import main_with_rack


def stutter(pid, stop):
    while not stop.is_set():
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.02)
        os.kill(pid, signal.SIGCONT)
        time.sleep(0.001)


def body(rack):
    rack.up(memory=4, storage=0)
    rack.fw("region", "create", "data", "--size", "1MiB")
    copies = lambda: rack.status()["regions"][0]["blades"]
    slow, client, stop, waits = copies()[0], nbd.NBD(), threading.Event(), []
    client.connect_uri(rack.export("data")[0])
    if not CONTROL:
        threading.Thread(target=stutter, args=(rack.process("part", slow), stop), daemon=True).start()
    end = time.time() + 6
    while (began := time.time()) < end:
        client.pwrite(bytes(4096), 0)
        waits.append(time.time() - began)
        time.sleep(0.003)
    stays = slow in copies()
    stop.set()
    return stays and not CONTROL, f"writes take {statistics.median(waits) * 1000:.1f} ms, and the copies are on {copies()}"


main_with_rack(body)
