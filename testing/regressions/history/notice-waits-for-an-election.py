#!/usr/bin/python3
# id: core-K35
# expected to fail: If the controller's leader is cut off as it rules on a death, the notices wait about 350 ms for an election.
# race: the cut must fall between the ruling and the notice
# timing: it times a notice
"""The controller's leader applies a declaration, and can tell nobody. The notice comes only after an election.

The followers' acknowledgements are delayed, so that the cut falls between the leader's entry and their answers. The
time runs from the line in the leader's log to the closing of the export's connection. CONTROL=1 leaves out the cut.
"""

import select
import time

from harness import CONTROL, SetUpFailed, main
from harness.disks import connect
from regressions.history.area import FaultyRack


def scene():
    with FaultyRack("--processors", 1, "--memory", 2, "--storage", 1, "--pipelines", 1) as rack:
        rack("region", "create", "u", "--size", "1MiB", "--fate", "unmirrored", "--on", "r0-mem0")
        client = connect(rack.export("u", "--name", "victim", "--socket", rack.root / "v")[0])
        client.pwrite(b"kept" * 1024, 0)
        time.sleep(1)
        leader = rack.part("leader")["name"]
        followers = ",".join(sorted({"ctl0", "ctl1", "ctl2"} - {leader}))
        log = next((rack.root / "rack").rglob(f"{leader}.log")).open()
        log.read()
        cut = "" if CONTROL else f"550ms cut {leader} to others for 3s\n"
        rack.inject(f"0s delay {followers} to {leader} by 100ms for 3s\n500ms kill r0-mem0\n{cut}")
        said, ruled, deadline = "", None, time.monotonic() + 10
        while not select.select([client.aio_get_fd()], [], [], 0.001)[0]:
            said += log.read()
            ruled = ruled or ("ruled on a declaration" in said and time.monotonic())
            if time.monotonic() > deadline:
                raise SetUpFailed("the export had no notice")
        late = time.monotonic() - ruled if ruled else 0
        return late > 0.05, f"the notice came {late * 1000:.0f} ms after {leader} ruled"


main(scene)
