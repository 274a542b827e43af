# variants: MODE=neighbour
"""Under cgroup v2, a service with `--memory 64MiB --cpu-weight 50` must find that size in its cgroup, or a JVM would plan for the whole host.
With MODE=neighbour it has only `--memory`, and must keep that when another task starts with `--memory-max`. CONTROL=1 gives neither option.

Promise (docs/sizing.md, "Runtimes that size themselves"): the program reads `--memory` as the limit of its memory cgroup.
"""
# id: stock-6 at 27a980e6
# guest only: it needs swap, or the controllers of cgroup v2

from harness import CONTROL, MIB, MODE, main, until
from swapping import rack_in_a_unit

LOOK = """until [ -e "$0" ]; do sleep 0.1; done; own=$(cut -d: -f3 /proc/self/cgroup)
echo "found $(cat /sys/fs/cgroup$own/memory.max 2>&1) in $own"; exec sleep 999"""


def test():
    with rack_in_a_unit() as rack:
        start = "run", "--detach", "--local", "16MiB", "--name"
        weight = [] if CONTROL or MODE else ["--cpu-weight", 50]
        rack(*start, "app", "--memory", "64MiB", *weight, "--", "sh", "-c", LOOK, rack.path("go"))
        rack(*start, "other", *(["--memory-max", "256MiB"] if MODE and not CONTROL else []), "--", "sleep", 999)
        (rack.root / "go").touch()
        said = until("its look", lambda: [it for it in rack("logs", "app").splitlines() if "found" in it])[0]
        return f"found {64 * MIB} " not in said, f"it {said}"


main(test)
