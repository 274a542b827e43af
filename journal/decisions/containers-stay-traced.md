# Containers stay traced

A rough patch ran Podman's pid 1 through the gate by turning the handovers off, and three of the tracer's wrong answers went away. It would also be the only way to make a container's
system calls cheap: its processes have the whole filter, under which [git, `grep -r` and short processes take 3.2 to 3.3 times their native time](a-tracer-that-stops-less.md).
We have twice read what else it needs. Nothing below was built or timed.

| What a container needs | Why the gate does not give it | The best remedy that we found |
| --- | --- | --- |
| Init's status | The gate reports none, and the manager reaps init. | The hook at a thread's end can report it. |
| The container's filter in each thread's record | A newcomer gets an empty record, so the stub would make calls that the filter forbids. | Any later filter hands its process over, so all newcomers can share the container's. |
| A spared init that is halted before it sees a child's end | The gate has no stop at a signal or an exit. | Hand every process over before the rack's signal, which delays that signal. |
| Waits that meet no evictor | Init adopts every orphan. | Make each evictor its program's child, and reap it before each exec and exit. A killed program's still goes to init, and stays a zombie if that never waits. |
| An exit with 0 that [waits for the rack](holding-a-containers-end.md) | A wait at an entry ends after 10 s, and the call is then made. | None without a loss: see below. |
| A later handover, for shared memory, a subreaper or a core dump | Without `CAP_SYS_ADMIN`, a new filter needs `no_new_privs`. | None without a loss: see below. |

## The exit

| Option | What is lost |
| --- | --- |
| Kill init just before its wait ends | After 10 s without a majority, the manager sees SIGKILL for a job that succeeded, and runs it again. Today it only waits. |
| Hold it in an exit stop, or as a zombie under a parent of ours | The status is 0 by then, whatever the rack says. |
| A seccomp row for `exit_group` | A filter cannot tell init from its children, so every process would be borrowed as it exits, and one under a debugger could not exit. |
| Have BPF skip the call | That needs `CONFIG_FUNCTION_ERROR_INJECTION`, which the one kernel on which the gate is tested lacks. |

## The handover

Podman and Docker leave `no_new_privs` off. Setting it later would break a setuid or setgid program that a process with shared memory starts, such as `postdrop` under PHP with its cache of code.
Not handing over would leave PostgreSQL's buffers local. Both work today. So only a container that already has `no_new_privs` could use the gate, and its exit would still have one of the losses above.

## What would change this

The gate would have to page shared memory and prepare core dumps by itself, and evictors would have to stop being processes. A kernel that lets BPF skip a call would then settle the exit.

Handing over only init gains nothing, since all its children inherit the tracer's filter. [The lookout](the-tracer-has-a-lookout.md) has removed most of the tracer's wrong answers, for containers too.
