# id: memory-8 at 0ef09670
"""Four unmodified programs of constant size rewrite their memory, and the kernel kills memory blades.

This is memory-3 with programs, on the default four memory blades, which share a host of 1 GiB (a cgroup). It is four fifths
full and not short. Ending the programs for lack of room would be fine, as long as no blade dies.

CONTROL=1: the programs rewrite their memory with the compressible pages in the same places.
"""

import os
import subprocess
import time

from harness import CONTROL, MIB, Rack, cgroup, main, need, say, until, wait
from harness.disks import connect, read
from small_host import confine, is_short, kills, used_mib

PIPES = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}


def test():
    with cgroup("memory") as host, Rack("--storage", 1, "--processors", 1, "--pipelines", 4) as rack:
        confine(host, 1024, rack, *[f"r0-mem{number}" for number in range(4)])
        rack("region", "create", "records", "--size", "16MiB", "--tenant", "alice", "--spread")
        records, data = connect(rack.export("records", "--tenant", "alice")[0]), os.urandom(MIB)
        records.pwrite(data, 0)
        run = rack.argv("run", "--local", "16MiB", "--", rack.build("rewriter.c"), 205, int(not CONTROL))
        programs = [rack.launch(*run, **PIPES) for _ in range(4)]
        for program in programs:
            need("ready\n" in program.stdout, "a program did not fill its memory")
        time.sleep(3)
        until("the shortage to end", lambda: not is_short(rack), 20)
        need(not kills(host), "a blade was killed too early")
        say(f"the host uses {used_mib(host)} of 1024 MiB, and is not short")
        for program in programs:
            program.stdin.close()
        wait(lambda: all(program.poll() is not None for program in programs), 60)
        time.sleep(1)
        statuses, is_intact = [program.poll() for program in programs], read(records, MIB) == data
        return kills(host) or not is_intact or 1 in statuses, (
            f"the kernel killed {kills(host)} of 4 memory blades; the programs ended with {statuses}; "
            f"the other tenant's region is {rack.region('records')['state']}"
        )


main(test)
