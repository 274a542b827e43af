#!/usr/bin/python3
# id: verify-2
"""A task crashes during a takeover while its region's blades are paused for two seconds, and what it wrote is never tainted.

The writer stalls before it has taken the answer to its first write, so its processor has no record of that. Another task reads the
data, and `what-if` says that the writer's crash would taint the region and fail that reader. After the crash neither happens.

CONTROL=1 leaves out the takeover. With PAUSE=0.5 the blades answer in time.
"""

import json
import os
import signal
import time

import nbd
from harness import CONTROL, SetUpFailed, main, until
from harness.disks import connect, timed
from regressions.history.area import FaultyRack

PAUSE = float(os.environ.get("PAUSE", "2"))
DATA = b"half" * 1024


def listed(rack, kind, name):
    """What `status` says of a task or a region, or nothing if it has no answer just now."""
    done = rack.attempt("status", "--json")
    rows = json.loads(done.stdout)[kind] if done.returncode == 0 else []
    return next((row for row in rows if row["name"] == name), {})


def scene():
    with FaultyRack("--processors", 1, "--memory", 2, "--storage", 0, "--pipelines", 1) as rack:
        rack.spec("[class.output]\ntaintable = true\n")
        rack("region", "create", "r", "--size", "1MiB", "--fate", "output")
        export = lambda name: connect(rack.export("r", "--name", name, "--socket", rack.root / name)[0])
        writer, reader = export("writer"), export("reader")
        for client in writer, reader:
            client.pread(4096, 0)
        pid, switch = until("the pid", lambda: listed(rack, "tasks", "writer").get("pid")), rack.part("active")["pid"]
        blades = [rack.part(f"r0-mem{n}")["pid"] for n in range(2)]

        def signal_blades(number):
            for blade in blades:
                os.kill(blade, number)

        def would_taint():
            done = rack.attempt("what-if", "--task", "writer", "--json")
            return done.returncode == 0 and json.loads(done.stdout)["regions"] == ["r"]

        try:
            signal_blades(signal.SIGSTOP)
            writer.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(DATA)), 0)
            until("the switch to admit the write", would_taint, 10)
            os.kill(pid, signal.SIGSTOP)
            time.sleep(0.2)
            signal_blades(signal.SIGCONT)
            if reader.pread(4096, 0) != DATA:
                raise SetUpFailed("the reader did not see the write")
            signal_blades(signal.SIGSTOP)
            if not CONTROL:
                os.kill(switch, signal.SIGKILL)
            os.kill(pid, signal.SIGKILL)
            time.sleep(PAUSE)
        finally:
            signal_blades(signal.SIGCONT)
        until("the writer's declaration", lambda: listed(rack, "tasks", "writer").get("state") == "failed")
        time.sleep(1)
        state, read = until("the region", lambda: listed(rack, "regions", "r").get("state")), []
        _, error = timed(lambda: read.append(reader.pread(4096, 0)))
        return read == [DATA], (
            f"the writer has failed, its region is {state}, and the reader gets {error or bytes(read[0][:8])}"
        )


main(scene)
