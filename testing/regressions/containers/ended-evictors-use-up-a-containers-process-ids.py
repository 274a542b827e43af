# expected to fail: In a container whose pid 1 never waits, as with `sleep infinity`, each large process leaves a zombie. Once those fill its limit on processes, every `exec` fails.
"""A container that only sleeps is given a job by `exec`, which runs fifty programs one after another. Their evictors stay as zombies
and fill the container's limit of 32 processes, so the next `exec` fails. A higher limit only takes longer.

Promise (docs/containers.md): `exec` works as with runc.

Cause (read, and borne out by the control): an evictor is an orphan, so pid 1 adopts it. Only `Tracer::enter_wait`, in
crates/access/pager/src/trace/helpers/waits.rs, has it reaped, and that takes a wait of pid 1's own.

CONTROL=1 has a shell that waits as pid 1."""

from boxes import Boxes, play
from harness import CONTROL, need
from harness.processes import children, read_proc

JOB = "for turn in $(seq 50); do dd if=/dev/zero of=/dev/null bs=16M count=1 status=none || exit; done"


def scene(rack):
    boxes = Boxes(rack)
    init = "echo ready; " + ("sleep 1000; true" if CONTROL else "exec sleep 1000")
    boxes.start("box", "sh", "-c", init, options=["--pids-limit=32"], local="16MiB")
    need(boxes.podman("exec", "box", "true")[0] == 0, "the first exec failed")
    job, later = (boxes.podman("exec", "box", "sh", "-c", it, timeout=120)[0] for it in (JOB, "true | true"))
    zombies = sum("\nState:\tZ" in read_proc(it, "status") for it in children(boxes.inspect("box")["State"]["Pid"]))
    return job or later, f"the job gave {job} and the next exec {later}, and pid 1 has {zombies} zombies"


play(scene)
