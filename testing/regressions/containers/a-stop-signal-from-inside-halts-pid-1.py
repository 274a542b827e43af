# id: use-7 at 0ef09670
"""The kernel shields a container's pid 1 from a SIGSTOP that comes from inside.

The script pauses its workers with `kill -STOP 0`, reads their files at rest, and lets them go on. CONTROL=1 uses runc itself."""

from boxes import Boxes, play
from harness import CONTROL

JOB = "sleep 1000 & sleep 0.3; kill -STOP 0; echo copied; kill -CONT 0"


def scene(rack):
    status, said = Boxes(rack, plain=CONTROL).run("job", "sh", "-c", JOB, timeout=15)
    return (status, said) != (0, "copied"), f"the container {'hung for 15 s' if status == 124 else f'gave {status}'}, and said {said!r}"


play(scene)
