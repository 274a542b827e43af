# Containers stay traced

A rough patch ran Podman's pid 1 through the gate by turning the handovers off, and three of the tracer's wrong answers went away. It was not finished. This is what it lacks, by reading.

| What a container needs | Why the gate does not give it |
| --- | --- |
| An exit with 0 that [waits for the rack](holding-a-containers-end.md) | A wait at an entry ends after 10 s, and the call is then made. A seccomp row for `exit_group` would fail that call in any process under a debugger. |
| Init's status | The gate reports none, and the manager reaps init. |
| Waits that meet no evictor | Init adopts every orphan, so all of the container's evictors must become their programs' children, and be reaped before each exec and exit. |
| A spared init that is halted before it sees a child's end | The gate has no stop at a signal or an exit. |
| The container's filter in each thread's record | A newcomer gets an empty record, so the stub would make calls that the filter forbids. |
| A later handover, for shared memory or a core dump | Without root that needs `no_new_privs`, which would break `sudo` in such a container. |

Handing over only init gains nothing, since all its children inherit the tracer's filter. [The lookout](the-tracer-has-a-lookout.md) has since removed most of those wrong answers for traced programs, containers among them.
