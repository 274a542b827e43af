# variants: MODE=slow MODE=pieces
"""Over TCP, a client sends one write of 32 MiB, gives it up and closes. It connects again, writes some pages of that range, and flushes.
The old write, behind which the hang-up waits in the kernel's buffers, must not land on those.

MODE=slow has a `--bandwidth` quota and a write of 8 MiB, and the client waits 0.3 s before it gives up. With MODE=pieces the old data
goes in writes of 1 MiB, and the client goes on with a connection that it had before. CONTROL=1 waits for the answers before it closes."""
# id: client-2 at 27a980e6

import time

import nbd
from harness import CONTROL, MIB, MODE, PAGE, Rack, main
from harness.disks import connect

SIZE, ROUNDS = (8 * MIB, 3) if MODE == "slow" else (32 * MIB, 20)
PIECE = MIB if MODE == "pieces" else SIZE
PLACES = [SIZE - PAGE - it * MIB // 2 for it in range(14)]


def test():
    with Rack("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 2) as rack:
        rack("volume", "create", "data", "--size", "64MiB")
        (uri,) = rack.export("data", "--listen", "127.0.0.1:0")
        if MODE == "slow":
            rack("tenant", "set", "default", "--bandwidth", "4MB/s")
        payload, lost = nbd.Buffer.from_bytearray(bytearray(b"old!" * (PIECE // 4))), []
        for _ in range(ROUNDS):
            old, spare, began = connect(uri), MODE == "pieces" and connect(uri), time.monotonic()
            for place in range(0, SIZE, PIECE):
                old.aio_pwrite(payload, place)
            while CONTROL and old.aio_in_flight():
                old.poll(100)
            while old.aio_get_direction() & nbd.AIO_DIRECTION_WRITE or MODE == "slow" and time.monotonic() < began + 0.3:
                old.poll(10)
            del old  # This closes its socket, with no disconnect command.

            new = spare or connect(uri)
            buffer = nbd.Buffer.from_bytearray(bytearray(b"new!" * (PAGE // 4)))
            for cookie in [new.aio_pwrite(buffer, place) for place in PLACES]:
                while not new.aio_command_completed(cookie):
                    new.poll(100)
            new.flush()
            time.sleep(3 if MODE == "slow" else 0.5)
            lost.append(sum(new.pread(4, place) != b"new!" for place in PLACES))
            new.shutdown()
        return any(lost), f"flushed pages that the closed connection's write replaced, of {len(PLACES)} in each round: {lost}"


main(test)
