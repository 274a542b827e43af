# id: memory-9 at 0ef09670
"""In a memory cgroup of the first version, locked memory counts twice, so a half-empty host refuses every new page.

Both memory blades share a host of 1 GiB (a cgroup) with a process that has locked 500 MiB, as databases do.

CONTROL=1: that process does not lock its memory.
"""

import subprocess
import sys
import time

from harness import CONTROL, MIB, Rack, cgroup, main, need
from harness.disks import connect
from small_host import confine, put, used_mib

HOLDER = """
import ctypes, os, sys, time
open(sys.argv[1], "w").write(str(os.getpid()))
memory = ctypes.create_string_buffer(500 << 20)
ctypes.memset(memory, 1, len(memory))
print(0 if sys.argv[2] == "False" else ctypes.CDLL(None).mlock(memory, ctypes.c_size_t(len(memory))), flush=True)
time.sleep(100)
"""


def test():
    with cgroup("memory") as host, Rack("--memory", 2, "--storage", 1, "--processors", 1) as rack:
        confine(host, 1024, rack, "r0-mem0", "r0-mem1")
        holder = rack.launch(sys.executable, "-c", HOLDER, host / "cgroup.procs", not CONTROL, stdout=subprocess.PIPE)
        need(holder.stdout.readline() == b"0\n", "the memory could not be locked")
        time.sleep(1)
        rack("region", "create", "notes", "--size", "1MiB")
        is_taken = put(connect(rack.export("notes")[0]), b"\1" * MIB, 0)
        return not is_taken, f"with {used_mib(host)} of 1024 MiB used, the first write was {'taken' if is_taken else 'refused'}"


main(test)
