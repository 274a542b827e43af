# id: memory-6 at 0ef09670
"""A tenant that trims unused space now and then is never held to its share of a short host, so a small tenant is refused.

Both memory blades share a host of 512 MiB (a cgroup). Bob keeps growing, and trims each MiB before he first writes it, as
many copying tools do. Alice then needs one new page.

CONTROL=1: bob does not trim.
"""

import os
import time

from harness import CONTROL, MIB, PAGE, Rack, cgroup, main, need
from harness.disks import connect
from small_host import confine, put, used_mib


def test():
    with cgroup("memory") as host, Rack("--memory", 2, "--storage", 1, "--processors", 1) as rack:
        confine(host, 512, rack, "r0-mem0", "r0-mem1")
        rack("region", "create", "notes", "--size", "1MiB", "--tenant", "alice")
        rack("region", "create", "bulk", "--size", "1GiB", "--tenant", "bob")
        notes = connect(rack.export("notes", "--tenant", "alice")[0])
        bulk = connect(rack.export("bulk", "--tenant", "bob")[0])
        noise, filled, refusals = os.urandom(MIB), 0, 0
        while refusals < 30:
            need(filled < 256, "bob was never refused")
            if not CONTROL:
                bulk.trim(MIB, (filled + 1) * MIB)
            is_taken = put(bulk, noise, filled * MIB)
            filled, refusals = filled + is_taken, 0 if is_taken else refusals + 1
            time.sleep(0.005 if is_taken else 0.1)
        is_taken = put(notes, noise[:PAGE], 0)
        return not is_taken, (
            f"bob was stopped at {filled} MiB, with {used_mib(host)} of 512 MiB used; "
            f"alice's first page was {'written' if is_taken else 'refused'}"
        )


main(test)
