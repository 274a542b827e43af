# Holding a container's end

Three faults had one cause: somebody learned of an end before it was settled.

## The manager saw 0, and the task failed

The manager reaps init, and the rack heard of the end only afterwards. If the group's death was declared in between, the two disagreed (`a-container-exits-before-its-groups-death`).

| Option | Verdict |
| --- | --- |
| Hold init in its exit stop | Too late. The kernel has fixed the status by then. |
| Hold every status | Only 0 claims success. A crash would also need a majority before its manager could restart it. |
| Kill the other processes first, while they can still get pages | Their evictors' ends would each wait for a pause of init, which is held. |
| **Hold the entry to the call, freeze the rest, close the task, and then let that one thread go** | Built. If the task has failed, init is killed there. |

- The last thread's plain `exit` and a 32-bit program's calls are held too.
- A closed task gets no page. The freeze comes first because each traced thread's robust mutexes are made local at its stop.
- The call to the rack has its own thread. Without a majority it never ends, and the manager's SIGKILL needs the tracer meanwhile.
- A foreground `run` holds nothing. Its caller waits for the pager, whose status is already the rack's.

The cost is availability: a clean exit needs a controller majority, as under `run`, and without one `podman stop` waits out its timeout. The exit also takes one commit longer, which was not measured.
If the manager kills a held container, it sees SIGKILL for a task that ends cleanly. The close cannot be withdrawn, and the manager itself asked for that status.

## A halted init blocked its server

Pid 1 is spared from a signal that it does not handle. To keep a script from going on to its next step, the pager stopped it at its first child's end. A server that logged through it then blocked.

| Option | Verdict |
| --- | --- |
| Let init run on, and keep its children in their exit stops, where it sees no end by `wait`, by SIGCHLD or by a pipe | Built, and removed. It passed every test, but a kept child's pipes and locks stay open for its siblings too. A tester found in minutes that in `producer \| sink` the sink never saw the end of its input, and was killed unsaved (`a-stop-starves-a-sink-that-drains-its-input`). |
| Let them end, but leave them unreaped | That hides them from `wait`, and not from an init that reads a step's output to its end. Choosing between the two needs a guess at who waits for whom. |
| **Halt init as before, and have the pager discard what is written to it** | Built. |

It discards only from a pipe, a socket pair or a terminal that no other process can read, so it takes nothing from a sink. The lines that a halted init would have relayed are lost, as they were before.

## One SIGQUIT excused every later SIGKILL

runc's command line is the same for `podman stop` and `podman kill`, and has no timeout.

| Option | Verdict |
| --- | --- |
| A fixed time after the signal | A stop with a longer timeout would end in a crash, and fail its group. |
| While the process that called the runtime lives | Exact for Podman's commands. But containerd's shim always lives, and a wrapper without `exec` never does. |
| **Either of those, and the second only for a signal that can only mean a stop** | Built. |

Podman names the stop signal, so there SIGQUIT counts only if it is that. containerd does not, and nginx's image stops at SIGQUIT. There nothing tells a thread dump that is followed by a kill within two minutes from a stop.
