"""TCP connections that stay open overwrite one another's bytes, in turn and then all at once. Each such write waits until its client has
acknowledged the first bytes of a reply. None may fail or be lost, with simple replies or structured ones."""

from concurrent.futures import ThreadPoolExecutor

import nbd
from harness import MIB, PAGE, Rack, main


def test():
    with Rack("--processors", 1, "--memory", 2, "--pipelines", 2) as rack:
        rack("region", "create", "data", "--size", "32MiB")
        (uri,) = rack.export("data", "--listen", "127.0.0.1:0")
        disks, wrong = [nbd.NBD() for _ in range(4)], []
        for nth, disk in enumerate(disks):
            disk.set_request_structured_replies(nth % 2 == 0), disk.connect_uri(uri)
        for size in 3, PAGE, MIB + 5, 32 * MIB:
            for nth, disk in enumerate(disks):
                disk.pwrite(bytes([nth + 1]) * size, 0)
                wrong += [(size, nth)] * (disks[0].pread(size, 0) != bytes([nth + 1]) * size)

        def hammer(disk):
            buffers = [nbd.Buffer(size) for size in (512, PAGE, MIB)]
            for _ in range(10):
                cookies = [(disk.aio_pread if nth % 4 == 3 else disk.aio_pwrite)(buffers[nth % 3], 0) for nth in range(16)]
                for cookie in cookies:
                    while not disk.aio_command_completed(cookie):
                        disk.poll(100)

        with ThreadPoolExecutor(len(disks)) as pool:
            list(pool.map(hammer, disks))
        return wrong, f"sizes and connections whose write was not read back: {wrong}"


main(test)
