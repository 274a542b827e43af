"""Through the gate, a process of the task attaches to its child. PTRACE_PEEKDATA and PTRACE_POKEDATA then fail with EIO on every
remote page. CONTROL=1 leaves the child's pages local.

Promise 8: a program gets its native answers, except as docs/compatibility.md lists. That lists `ptrace` only for traced programs,
and docs/untraced.md says that debuggers work through the gate.

Cause (read): crates/host/gate/src/calls.rs has no row for `ptrace`, so nothing fetches the page as
crates/access/pager/src/trace/memory/memory_file.rs:31 does for /proc/PID/mem. The kernel does not wait for it."""
# id: paged-4 at 27a980e6
# expected to fail: `PTRACE_PEEKDATA` and `PTRACE_POKEDATA` fail on every remote page. The manual does not list that.
# loss: wrong answer

from compare import compare

compare("peek", gates=["on"])
