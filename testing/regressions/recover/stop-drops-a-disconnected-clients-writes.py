"""A client sends 8 MiB of writes, a flush and a disconnect, and closes. The fabric is slow, so the export is still at work when it is
stopped. It must carry the writes out, or fail the stop.

MODE=down uses `down` and `up`. CONTROL=1 stops the export only once the writes have had their time.
"""
# id: recover-4 at 27a980e6
# variants: MODE=down

import fcntl
import struct
import termios
import time

import nbd
from forgetting import SMALL
from harness import CONTROL, MODE, Rack, main, until
from harness.disks import connect

CHUNK, CHUNKS = 1 << 16, 128


def test():
    with Rack(*SMALL) as rack:
        rack("volume", "create", "v", "--size", "16MiB")
        disk = connect(rack.export("v", "--name", "served")[0])
        rack("fabric", "--bandwidth", "1MB/s")
        data = nbd.Buffer.from_bytearray(bytearray(b"x" * CHUNK))
        for number in range(CHUNKS):
            disk.aio_pwrite(data, number * CHUNK)
        disk.aio_flush(), disk.aio_disconnect(0)
        while disk.aio_get_direction() & nbd.AIO_DIRECTION_WRITE:
            disk.poll(100)
        unsent = lambda: struct.unpack("i", fcntl.ioctl(disk.aio_get_fd(), termios.TIOCOUTQ, bytes(4)))[0]
        until("the commands to reach the export", lambda: not unsent(), 30, 0.005)
        del disk
        time.sleep(14 if CONTROL else 0.2)
        began = time.monotonic()
        done = rack.attempt(*(["down"] if MODE else ["stop", "served"]), timeout=100)
        seconds = time.monotonic() - began
        rack.up_again(), rack("fabric", "--clear")
        disk = connect(rack.export("v")[0])
        missing = sum(disk.pread(CHUNK, number * CHUNK) != b"x" * CHUNK for number in range(CHUNKS))
        said = (done.stdout + done.stderr).strip()
        return missing and not done.returncode, f"it gave {done.returncode} after {seconds:.1f} s ({said!r}), and {missing} of {CHUNKS} writes are missing"


main(test)
