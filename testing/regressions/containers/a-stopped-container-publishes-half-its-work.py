# id: use-1 at 0ef09670
# variants: MODE=down
"""A container's script must not go on to its next step because `fatewire stop` has killed the step before.

The script makes four shards in parallel, waits, and publishes them. Its shell is pid 1, which the kernel spares from SIGTERM.
With MODE=down the rack is shut down instead. CONTROL=1 stops it with `podman stop`."""

from boxes import Boxes, play
from harness import CONTROL, MODE, until

JOB = """cd /share
for shard in 1 2 3 4; do (for row in $(seq 600); do echo $row; sleep 0.1; done > shard$shard) & done
sleep 0.5; echo ready; wait; cat shard? > all && mv all result"""


def scene(rack):
    boxes = Boxes(rack)
    boxes.start("job", "sh", "-ec", JOB, local="256MiB")
    if CONTROL:
        boxes.must("stop", "--time=3", "job")
    else:
        rack.attempt(*(["down"] if MODE == "down" else ["stop", boxes.inspect("job")["Id"]]), "--timeout", "3s")
    until("the container to end", lambda: not boxes.is_running("job"))
    result, status = boxes.share / "result", boxes.inspect("job")["State"]["ExitCode"]
    if not result.exists():
        return False, f"the stopped job published nothing, and Podman saw {status}"
    rows = len(result.read_text().split())
    return rows != 2400, f"the stopped job published {rows} of 2400 rows, and Podman saw the status {status}"


play(scene)
