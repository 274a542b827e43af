"""Through the gate, a thread makes its process's first large allocation while another is in an `mprotect`. The process gets no evictor,
so it stops for good once it has filled its cap, with nothing on stderr. CONTROL=1 ends the other thread's calls first.

Promise 8: a program gets its native answers. Promise 10: nothing waits without saying why.

Cause (read, and the hung process has no evictor): crates/access/pager/src/trace/attach/evictor.rs:44. `go_on` borrows an untraced thread
to start the evictor, and runs again at that thread's ptrace stop. If another thread owns the space by then, it just resumes the
thread, and leaves the retry to the next memory call. The exit from an `mprotect` does not call `go_on` (trace/memory/calls.rs:139)."""
# id: paged-2 at 27a980e6
# expected to fail: A process gets no evictor, and stops silently at its cap. It was still stopped after 30 s.

from compare import output
from harness import CONTROL, PagingRack, main


def test():
    with PagingRack() as rack:
        program, env = rack.build("late-evictor.c"), rack.env | {"FATEWIRE_GATE": "on"}
        for attempt in range(1, 21):
            found = output(rack.run("128MiB", program, *["alone"] * CONTROL, env=env), 30)
            if found != "filled":
                return True, f"attempt {attempt} to fill 160 MiB under a cap of 128 MiB gave: {found}"
        return False, "all 20 attempts filled their memory"


main(test)
