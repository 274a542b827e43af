"""What the scripts on short cuts share: a rack with a mirror on each switch's host, writers, and a link that flaps."""

import contextlib
import itertools
import subprocess
import threading
import time

import nbd
from harness import inside

SHARES = {
    "d": "racks.0 = { processors = 1 }",
    "a": 'controllers = ["ctl0"]\nracks.0 = { switches = 1, memory = 1 }',
    "b": 'controllers = ["ctl1"]\nracks.0 = { switches = 1, memory = 1 }',
    "c": 'controllers = ["ctl2"]',
}


def start_writer(uri, gap):
    """Returns the times at which its writes are acknowledged."""
    disk, times = nbd.NBD(), []
    disk.connect_uri(uri)

    def write():
        with contextlib.suppress(nbd.Error):
            for n in range(100_000):
                disk.pwrite(b"x" * 4096, n % 64 * 4096)
                times.append(time.monotonic())
                time.sleep(gap)

    threading.Thread(target=write, daemon=True).start()
    return times


def longest_stall(times, began):
    seen = [began, *(it for it in times if it > began), time.monotonic()]
    return max(b - a for a, b in itertools.pairwise(seen))


def flap(host, cut_ms, count, period):
    """Takes a host off the bridge for `cut_ms`, once in every `period` seconds."""
    with subprocess.Popen(inside("hub", "ip", "-batch", "-"), stdin=subprocess.PIPE, text=True, bufsize=1) as bridge:
        began = time.monotonic() + 0.2
        for n in range(count):
            for at, words in [(n * period, "nomaster"), (n * period + cut_ms / 1000, "master hub")]:
                time.sleep(max(0, began + at - time.monotonic()))
                bridge.stdin.write(f"link set to-{host} {words}\n")
