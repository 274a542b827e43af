# variants: MODE=slow
"""Over TCP, a long write on a connection that its client has closed lands on a newer, flushed write. No network or part fails.

Promise (docs/nbd.md, "Reconnecting"): a client may drop a connection that has writes unanswered and go on with another, and "old writes
cannot land on newer ones". The README and docs/promises.md except only a network outage, and a move to another export.

The client sends one write of 32 MiB, gives it up and closes. It connects again, writes some pages of that range, and flushes. The export
meanwhile goes on reading the old write from the kernel's buffers, behind which the hang-up waits.

Cause (read, and borne out by short writes and Unix sockets not showing it): crates/access/nbd/src/connection.rs:285-286 suspects a
hidden hang-up only when the rack has not answered the connection for 50 ms. Here the rack answers page after page (line 151), and no
reply goes out until the command's end, so the closed socket sends no reset either.

MODE=slow has a `--bandwidth` quota and a write of 8 MiB, and the client waits 0.3 s before it gives up.
CONTROL=1 waits for the old write's answer before it closes."""
# id: client-2 at 27a980e6
# expected to fail: Over TCP, a closed connection's long write lands on a newer, flushed one. Unlike K2, it takes no outage.
# loss: lost data

import time

import nbd
from harness import CONTROL, MIB, MODE, PAGE, Rack, main
from harness.disks import connect

SIZE, ROUNDS = (8 * MIB, 3) if MODE else (32 * MIB, 20)
PLACES = [SIZE - PAGE - it * MIB // 2 for it in range(14)]


def test():
    with Rack("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 2) as rack:
        rack("volume", "create", "data", "--size", "64MiB")
        (uri,) = rack.export("data", "--listen", "127.0.0.1:0")
        if MODE:
            rack("tenant", "set", "default", "--bandwidth", "4MB/s")
        payload, lost = nbd.Buffer.from_bytearray(bytearray(b"old!" * (SIZE // 4))), []
        for _ in range(ROUNDS):
            old = connect(uri)
            cookie, began = old.aio_pwrite(payload, 0), time.monotonic()
            while CONTROL and not old.aio_command_completed(cookie):
                old.poll(100)
            while old.aio_get_direction() & nbd.AIO_DIRECTION_WRITE or MODE and time.monotonic() < began + 0.3:
                old.poll(10)
            del old  # This closes its socket, with no disconnect command.

            new = connect(uri)
            buffer = nbd.Buffer.from_bytearray(bytearray(b"new!" * (PAGE // 4)))
            for cookie in [new.aio_pwrite(buffer, place) for place in PLACES]:
                while not new.aio_command_completed(cookie):
                    new.poll(100)
            new.flush()
            time.sleep(3 if MODE else 0.5)
            lost.append(sum(new.pread(4, place) != b"new!" for place in PLACES))
            new.shutdown()
        return any(lost), f"flushed pages that the closed connection's write replaced, of {len(PLACES)} in each round: {lost}"


main(test)
