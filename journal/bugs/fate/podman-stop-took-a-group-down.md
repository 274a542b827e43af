# `podman stop` took a group down (use-4)

Found by a model tester, and fixed by a model.

**How it showed.** Stopping a container whose stop signal is SIGWINCH failed its group, and so did removing one that had never started.

**Cause.** The pager knew three stop signals, and took every other SIGKILL for a crash.

**Fix.** It also knows the one in Podman's annotation, and excuses the runtime's SIGKILL before the program has begun.

**Left.** A sidecar that the kernel kills with its pid namespace still crashes, since only the other container's pager knows why that ended. containerd does not pass the stop signal on.

**Tests.** `containers/podman-stop-takes-the-group-down.py`.
