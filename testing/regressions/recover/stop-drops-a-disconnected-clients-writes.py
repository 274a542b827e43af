"""`stop` of an export drops the writes of a client that has disconnected in good order, and exits with 0.

A client sends 8 MiB of writes to a volume, a flush and a disconnect, and closes. The fabric is slow (1 MB/s), so the export is still at work
when it is stopped. It gives the writes up after 3 s, far within its `stop_timeout` of 90 s, and ends cleanly. MODE=down uses `down` and `up`.

Promises: docs/nbd.md ("Every command that reached the export before [a disconnect] is carried out, even if the client closes without
reading a reply"), and docs/services.md (`stop` exits with 1 if the task could not flush).

Cause (read): `CLOSING_TIME` (access/nbd/src/worker.rs:19 and 57) shuts every connection down after 3 s, and the export does not report the
commands that it drops. It could wait for the `stop_timeout`, or fail the stop.

CONTROL=1 stops the export only once the writes have had their time.
"""
# id: recover-4 at 27a980e6
# expected to fail: `stop` and `down` exit with 0, and drop about half of a disconnected client's writes (K70). None had been acknowledged, but docs/nbd.md promises them.
# loss: lost data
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
