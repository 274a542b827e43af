# The units under a real systemd

The first release shipped two units whose commands were tested and which had never met systemd. `testing/install/check-systemd` boots
Debian 12 (systemd 252) in a container with no network, and follows the install page. The second line of that page failed.

| What went wrong | How we knew | Now |
| --- | --- | --- |
| `systemctl enable --now` returned before the folder existed, so the `status` after it said "there is no cluster". | The first run | `Type=notify`. `up` says that it is ready when it prints "serving". |
| After `restart --all`, the export stayed down. Its processor ends it cleanly, and the unit restarted only on failure. | The check | `Restart=always` |
| When the service crashed, systemd brought it back and left the export stopped, as `BindsTo=` means. | The check | `PartOf=`, and the export is wanted by the service. `Requires=` would have the export's restart undo a `fatewire down`. |
| `up --respawn` took "no part runs" for a `down`, and exited with 0. A host with only a controller replica would never get it back. | Reading | `down` leaves a mark, and nothing else ends the service. |
| `restart` and `start` made parts as children of the operator's shell: outside the service's cgroup and limits. | Reading | They ask the service to start them. |

## Who starts a part

| Option | Verdict |
| --- | --- |
| A unit for each part | Systemd would then own restarts, and would need the order of `down` and the topology's names as units. Not built. |
| `restart` moves its child into the service's cgroup | It needs to know the cgroup layout, and leaves the shell's limits and environment. Not built. |
| `restart` stops the part and waits for the service's next look | Up to 2 s for each of 58 parts. |
| The same, with a signal that has the service look at once | Chosen. The service holds a lock, as parts do, so nothing stale names it. |

`up --detach` from a shell still starts its own parts, since it must be able to stop them again if the cluster does not start.
`systemctl reload` runs it inside the service.

## A surprise

`run` died under the container's own seccomp filter even with userfaultfd and io_uring allowed, and worked with that filter off.
The stub called the tracer by a system call number that no kernel has, and an allow-list's refusal outranks a request to trace.
It now uses a real call, and the check runs under the filter.
