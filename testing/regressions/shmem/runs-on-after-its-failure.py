#!/usr/bin/env python3
# id: shmem-5b
# timing: it times how long a program runs on
"""While the tracer waits for its own lease (see shmem-5), it cannot freeze or kill the program, which runs on long after its task was declared failed.
CONTROL=1 leaves out the second IPC_RMID."""

import time

from harness import CONTROL, SetUpFailed, verdict
from regressions.shmem.area import SharingRack

with SharingRack("--processors", "1", "--memory", "2") as rack:
    run = rack.run(
        "16MiB",
        rack.build("shmem-scenes.c"),
        "ticking",
        "control" if CONTROL else "trigger",
        options=["--fate", "complete", "--name", "ticking"],
    )
    run.stdout.readline(), time.sleep(1)
    if (declared := rack.fw("declare-dead", "r0-mem0", check=False)).returncode:
        raise SetUpFailed(declared.stderr)
    at = time.monotonic()
    print(rack.fw("why", "ticking", check=False).stdout)
    lines = run.communicate(timeout=100)[0].splitlines()
late = [float(line) - at for line in lines if line[0].isdigit() and float(line) > at + 0.05]
print(*[line for line in lines if not line[0].isdigit()], "status", run.returncode)
verdict(
    bool(late) or run.returncode != 123,
    f"status {run.returncode}; {len(late)} lines were printed over 50 ms after the declaration, the last after {max(late, default=0):.2f} s",
)
