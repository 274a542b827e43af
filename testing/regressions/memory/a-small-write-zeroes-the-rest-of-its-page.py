# id: memory-1 at 0ef09670
"""A write to part of a page zeroes the rest of that page, when a shortage of memory ends and soon begins again.

No part fails. The two memory blades share a host of 512 MiB (a cgroup). One tenant has nearly filled it, and keeps
trimming and rewriting 24 MiB of scratch space. Another tenant rewrites the first 512 bytes of its own pages, and reads
the pages back. The other 3,584 bytes of each were written once, at the start. Refusals for space are allowed.

CONTROL=1: the neighbour rewrites its scratch space without trimming it, so the shortage lasts.
"""

import os
import threading
import time

import nbd
from harness import CONTROL, MIB, PAGE, Rack, cgroup, main, need, say
from harness.disks import connect

PAGES, HEAD, SCRATCH = 256, 512, 24
REST = b"\xab" * (PAGE - HEAD)


def is_short(rack):
    return bool(rack.status()["racks"][0]["short_blades"])


def put(disk, data, offset):
    try:
        disk.pwrite(data, offset)
        return True
    except nbd.Error as error:
        need(error.errno == "ENOSPC", error.string)
        return False


def test():
    with cgroup("memory") as host, Rack("--memory", 2, "--storage", 1, "--processors", 1) as rack:
        limit = "memory.max" if (host / "memory.max").exists() else "memory.limit_in_bytes"
        (host / limit).write_text(str(512 * MIB))
        for blade in "r0-mem0", "r0-mem1":
            (host / "cgroup.procs").write_text(str(rack.pid(blade)))
        rack("region", "create", "records", "--size", "16MiB", "--tenant", "alice")
        rack("region", "create", "bulk", "--size", "1GiB", "--tenant", "bob")
        records = connect(rack.export("records", "--tenant", "alice")[0])
        bulk = connect(rack.export("bulk", "--tenant", "bob")[0])
        records.pwrite((b"\1" * HEAD + REST) * PAGES, 0)

        noise, filled = os.urandom(MIB), 0
        while filled < 160 or not is_short(rack):
            need(filled < 256, "the blades never became short")
            filled += put(bulk, noise, filled * MIB)
        say(f"the blades are short after {filled} MiB")

        stop = threading.Event()

        def neighbour():
            while not stop.is_set():
                if not CONTROL:
                    bulk.trim(SCRATCH * MIB, 0)
                time.sleep(0.05)
                for at in range(SCRATCH):
                    put(bulk, noise, at * MIB)
                time.sleep(0.05)

        thread = threading.Thread(target=neighbour, daemon=True)
        thread.start()
        began, rounds, damaged = time.monotonic(), 0, []
        while not damaged and time.monotonic() < began + 30:
            rounds += 1
            head = nbd.Buffer.from_bytearray(bytearray([rounds % 100 + 1]) * HEAD)
            cookies = [records.aio_pwrite(head, page * PAGE) for page in range(PAGES)]
            while records.aio_in_flight():
                records.poll(1000)
            for cookie in cookies:
                try:
                    records.aio_command_completed(cookie)
                except nbd.Error as error:
                    need(error.errno == "ENOSPC", error.string)
            data = records.pread(PAGES * PAGE, 0)
            damaged = [page for page in range(PAGES) if data[page * PAGE + HEAD : (page + 1) * PAGE] != REST]
        seconds = time.monotonic() - began
        need(thread.is_alive(), "the neighbour has stopped")
        stop.set()
        thread.join(35)
        if not damaged:
            return False, f"{rounds * PAGES} small writes left the rest of their pages alone"
        zeroed = sum(not any(records.pread(PAGE - HEAD, page * PAGE + HEAD)) for page in damaged)
        scrub, state = rack.attempt("scrub").returncode, rack.region("records")["state"]
        return True, (
            f"after {seconds:.1f} s, writes of {HEAD} bytes had changed the rest of {len(damaged)} of {PAGES} pages, "
            f"and {zeroed} of those read as zeros; the region is {state}, and scrub exits with {scrub}"
        )


main(test)
