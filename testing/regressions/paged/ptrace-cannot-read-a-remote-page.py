"""Through the gate, a process of the task traces its child. PTRACE_PEEKDATA and PTRACE_POKEDATA must work on remote pages.
CONTROL=1 leaves the child's pages local."""
# id: paged-4 at 27a980e6

from compare import compare

compare("peek", gates=["on"])
