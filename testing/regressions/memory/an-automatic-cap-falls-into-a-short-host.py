"""A program sleeps with 150 MiB, all local, and is resized to `auto`. Its memory blades have a host of 160 MiB (a cgroup).
CONTROL=1 leaves its cap fixed."""

from harness import CONTROL, cgroup, main, wait
from holder import hold, pooled_rack
from small_host import confine


def test():
    with cgroup("memory") as host, pooled_rack() as rack:
        confine(host, 160, rack, "r0-mem0", "r0-mem1")
        run = hold(rack, "app", "170MiB", 150)
        if not CONTROL:
            rack("resize", "app", "--local", "auto")
        has_ended = wait(lambda: run.poll() is not None, 20)
        return has_ended, f"the program {'was ended' if has_ended else 'sleeps on'}"


main(test)
