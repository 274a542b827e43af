"""A memory blade that was declared dead during a pause gets only the pages that have changed, and then serves them all.

CONTROL=1 changes no page meanwhile.
"""

import random
import signal

from harness import CONTROL, PAGE, Rack, main, until
from harness.disks import connect

PAGES = 4096


def test():
    with Rack("--memory", 2) as rack:
        rack("region", "create", "r", "--size", f"{PAGES * PAGE}")
        disk, data = connect(rack.export("r")[0]), bytearray(random.Random(1).randbytes(PAGES * PAGE))
        disk.pwrite(data, 0)
        rack.signal(signal.SIGSTOP, "r0-mem0")
        until("its death", lambda: rack.part("r0-mem0")["state"] == "dead")
        for page in range(0, 0 if CONTROL else PAGES, 64):
            data[page * PAGE + 7] ^= 1
            disk.pwrite(data[page * PAGE + 7 : page * PAGE + 8], page * PAGE + 7)
        disk.trim(PAGE, 9 * PAGE)
        data[9 * PAGE : 10 * PAGE] = bytes(PAGE)
        rack.signal(signal.SIGCONT, "r0-mem0")
        news = until("the rebuild", lambda: [it["cause"] for it in rack.events() if it["event"] == "rebuilt"])[0]
        rack.kill("r0-mem1")
        is_right = disk.pread(PAGES * PAGE, 0) == data
        return not is_right or ("256.0 KiB" not in news and not CONTROL), f"{news}; the copy is {'right' if is_right else 'wrong'}"


main(test)
