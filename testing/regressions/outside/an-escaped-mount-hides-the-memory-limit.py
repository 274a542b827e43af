"""`mountinfo` escapes spaces and backslashes, which systemd's names have. `run --memory` must find its cgroup through such a mount,
as every reader of limits does, and show the program its limit. CONTROL=1 has plain names."""

from harness import CONTROL, MIB, PagingRack, cgroup, finish, main

# Leaves only a mount of the cgroup $0, at $1.
ENTER = """echo $$ > "$0/cgroup.procs" && mount --bind "$0" "$1" && umount --lazy /sys/fs/cgroup && shift && exec "$@" """


def test():
    with PagingRack() as rack, cgroup("memory") as parent:
        name = "plain" if CONTROL else r"a\x2db c"
        group, point = parent / name, rack.root / name
        if (parent / "cgroup.subtree_control").exists():
            (parent / "cgroup.subtree_control").write_text("+memory")
        group.mkdir(), point.mkdir()
        try:
            limit = next(it for it in ("memory.limit_in_bytes", "memory.max") if (group / it).exists())
            rack.wrapper.extend(["unshare", "--mount", "sh", "-c", ENTER, str(group), str(point)])
            status, said = finish(rack.run("16MiB", "cat", point / limit, options=["--memory", "1GiB"]), 60)
        finally:
            rack.wrapper.clear()
            group.rmdir()
    return (status, said.strip()) != (0, str(1024 * MIB)), f"`run` gave {status}: {said}"


main(test)
