"""What the scripts about a task's own cgroups share."""

import os
from pathlib import Path

from harness import read_proc

# Once a unified cgroup has a task's beneath it, its own processes are in a child.
ENTER = '{ echo $$ > "$0/cgroup.procs" || echo $$ > "$0/fatewire-rest/cgroup.procs"; } 2> /dev/null && exec "$@"'


def delegate(rack, *groups):
    """Has `run` start in these cgroups, as `systemd-run --scope -p Delegate=yes` would."""
    for group in groups:
        if (group / "cgroup.type").exists():
            os.setxattr(group, "user.delegate", b"1")
        rack.wrapper += ["sh", "-c", ENTER, group]


def tasks_cgroups(*groups):
    return [it for group in groups for it in group.glob("fatewire-task-*")]


def setting(pid, controller):
    """The weight or the limit of a process's task, in the unified hierarchy's units."""
    rows = [line.split(":", 2) for line in read_proc(pid, "cgroup").splitlines()]
    paths = {name: path for _, names, path in rows for name in names.split(",")}
    if controller in paths:
        folder = Path(f"/sys/fs/cgroup/{controller}{paths[controller]}")
        if controller == "cpu":
            return round(int((folder / "cpu.shares").read_text()) * 100 / 1024)
        return int((folder / "memory.limit_in_bytes").read_text())
    folder = Path(f"/sys/fs/cgroup{paths['']}")
    if controller == "cpu":
        return int(next(it for it in (folder / "cpu.weight", folder.parent / "cpu.weight") if it.exists()).read_text())
    return int((folder / "memory.max").read_text())
