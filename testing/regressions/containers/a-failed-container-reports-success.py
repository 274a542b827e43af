# id: use-2 at 0ef09670
# variants: MODE=redis
"""The manager of a container that its fate has ended must not see the status 0.

The class has `signal = "SIGTERM"`, and a memory blade that the container depends on is killed. The container is a script that makes
shards, waits and publishes them. With MODE=redis it is Redis. CONTROL=1 keeps the default signal."""

from boxes import Boxes, play
from harness import CONTROL, MODE, need, until

JOB = """cd /share
for shard in 1 2 3 4; do (for row in $(seq 600); do echo $row; sleep 0.1; done > shard$shard) & done
sleep 0.5; echo ready; wait; cat shard? > all && mv all result"""


def scene(rack):
    boxes = Boxes(rack)
    rack.spec('[class.job]\ndies_on = "any_copy"\n' + ("" if CONTROL else 'signal = "SIGTERM"\n'))
    notes = {"local": "256MiB", "fate": "job", "memory_on": "r0-mem0"}
    if MODE == "redis":
        boxes.start("job", "redis-server", "--save", "", ready="Ready to accept", **notes)
    else:
        boxes.start("job", "sh", "-ec", JOB, **notes)
    rack.kill("r0-mem0")
    until("the container to end", lambda: not boxes.is_running("job"))
    state, cause = boxes.end("job")
    need(state == "failed", f"the task is {state}")
    result, status = boxes.share / "result", boxes.inspect("job")["State"]["ExitCode"]
    rows = f", after the job had published {len(result.read_text().split())} of 2400 rows" if result.exists() else ""
    return status == 0, f"the task failed ({cause}), and Podman saw the status {status}{rows}"


play(scene)
