"""While many mirror groups wait for a blade, or are rebuilt, `status` and `up` still see the controller.

The rack has 48,000 mirror groups, which is three quarters of its table. One of its two memory blades is killed and started again.
Short tasks run meanwhile. All three controller replicas stay up, and admit a task whenever `status` says that they cannot be reached.
CONTROL=1 has 1,600 groups.

Promise: `status` answers within a second, or 3 s more for a large answer, and says `STALE` only without a majority (docs/operations.md).

Cause (read, not proven): each task's end sets `Repairs::retry`, so every tick tries all the parked groups again (`unpark` in
crates/core/control-state/src/rebuild.rs). Queries use a second copy of the rack, and must first replay all those ticks (`Reader::with` in
crates/host/controller/src/raft/machine.rs). The command takes the late answer for a lost majority.
"""
# id: size-5 at 27a980e6
# expected to fail: With tens of thousands of groups that lack a mirror, `status` takes 10 s and `up` longer, and both wrongly say that no controller majority is reachable.
# alone: its replicas need whole cores to keep their leader at this size

import time
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, Rack, main, say


def test():
    with Rack("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 32) as rack:

        def create(number):
            rack("region", "create", f"r{number}", "--size", "32MiB", "--spread")

        def admits():
            return rack.attempt("run", "--fate", "single", "--local", "16MiB", "--", "true").returncode == 0

        with ThreadPoolExecutor(6) as pool:
            list(pool.map(create, range(50 if CONTROL else 1500)))
        rack.spec('[class.single]\nextends = "mirrored"\nreplicas = 1\n')
        rack.kill("r0-mem1")
        wrong = []
        for step in "dead", "rebuilding":
            end = time.monotonic() + 10
            while time.monotonic() < end:
                if not admits():
                    return True, f"with the blade {step}, the controller admitted no task"
            if step == "dead":
                rack.launch(*rack.argv("up", "--detach"))
            began = time.monotonic()
            answer = rack.attempt("status")
            line = (answer.stdout + answer.stderr).splitlines()[0]
            say(f"{step}: {time.monotonic() - began:.1f} s: {line}")
            if "no controller majority" in line and admits():
                wrong.append(line)
        return wrong, f"false reports: {wrong}"


main(test)
