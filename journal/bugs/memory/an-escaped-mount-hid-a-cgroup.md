# An escaped mount hid a cgroup

The `procfs` crate leaves the paths of `mountinfo` escaped. A mounted cgroup with a space or systemd's `\x2d` in its name then matched no process's cgroup, and its memory limit and freezer went unseen.
The paths now go through the same function as those of volumes' mounts.

Its test, `an-escaped-mount-hides-the-memory-limit`, found a second fault. If a process's cgroup is the top of its mount, as in a container, `run --memory` covered the same file twice, and failed with `ENOENT`.
