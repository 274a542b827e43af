"""A reader with a deep queue is killed. Another client's write to the same export must not wait for that queue, and fail.

The tenant has a `--bandwidth` quota, so that the result does not depend on the machine's speed. CONTROL=1 leaves the reader alive."""
# id: client-7 at 27a980e6

import sys
import time

from harness import CONTROL, MIB, PIPED, Rack, main, need
from harness.disks import connect, timed

READER = """
import nbd, sys
disk, buffer = nbd.NBD(), nbd.Buffer(32 << 20)
disk.connect_uri(sys.argv[1])
for _ in range(512):
    disk.aio_pread(buffer, 0)
while disk.aio_get_direction() & nbd.AIO_DIRECTION_WRITE:
    disk.poll(10)
print("sent", flush=True)
while True:
    disk.poll(-1)
"""


def test():
    with Rack("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 2) as rack:
        rack("volume", "create", "data", "--size", "64MiB")
        (uri,) = rack.export("data")
        writer = connect(uri)
        writer.pwrite(b"x" * 32 * MIB, 0)
        rack("tenant", "set", "default", "--bandwidth", "200MB/s")
        reader = rack.launch(sys.executable, "-c", READER, uri, **PIPED)
        need(reader.stdout.readline() == "sent\n", "the reader did not start")
        time.sleep(0.5)
        if not CONTROL:
            reader.kill(), reader.wait()
        seconds, error = timed(lambda: writer.pwrite(b"new", 48 * MIB))
        return error, f"the other client's write took {seconds:.1f} s, and gave {error or 'success'}"


main(test)
