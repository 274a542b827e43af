"""A container's evictor is in the container's unified cgroup, which has its limits. A paused container can still be made smaller, and its
evictor is back afterwards."""

from pathlib import Path

from harness import MIB, eventually, expect, sh
from regressions.containers.area import play


def scene(yard, _):
    def resize(mib):
        yard.rack("resize", "box", "--local", f"{mib}MiB")
        eventually("it has shrunk", lambda: yard.task("box")["local"]["paged_bytes"] <= mib * MIB)

    init = yard.start("box", "sh", "-c", "held=$(seq 4000000); echo ready; while :; do sleep 1000; done")
    top = sh("findmnt", "--types=cgroup2", "--first-only", "-no", "TARGET").stdout.strip()
    group = Path(top + Path(f"/proc/{init}/cgroup").read_text().split("0::")[1].strip())
    expect(f"{group} is the container's", group.name, yard.cgroup("box"))

    def has_evictor():
        names = [Path(f"/proc/{pid}/comm").read_text() for pid in (group / "cgroup.procs").read_text().split()]
        return "fatewire-evict\n" in names

    resize(24)
    expect("its cgroup has an evictor", has_evictor(), True)
    yard.runc("pause", "box")
    resize(8)
    yard.runc("resume", "box")
    eventually("its thawed cgroup has an evictor", has_evictor)


play(scene)
