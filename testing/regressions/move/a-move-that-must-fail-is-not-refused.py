"""Two healthy services move, with no fault and no change during the move. Each must keep its memory, by moving or by a refusal.

Promise: docs/moving.md, "What cannot move is refused" and runs on.
Causes (read, and named in the log), in crates/access/pager/src/trace/moving unless named:
- `at-its-limit` has no free descriptor, as a server has in a flood of clients. Parking needs some (departure.rs, `unpark`; injection.rs:109), and so does taking it back.
- `no-capabilities` is root and has dropped its capabilities. connections.rs:21 has the program itself call `pidfd_getfd`, which then fails.

CONTROL=1 moves nothing."""
# id: move-6 at 27a980e6
# expected to fail: The service restarts empty instead of being refused.
# loss: lost data
# one way: a movable service is always traced

from harness import main, own_network
from moves.servers import use_criu
from probes import try_all

CASES = {
    "at-its-limit": """resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64))
while libc.dup(0) >= 0: pass
move(); answer(1, 1)""",
    "no-capabilities": "kept = connection(); answer(1, 0) if libc.capset(struct.pack('Ii', 0x20080522, 0), bytes(24)) else move(); answer(1, 1)",
}

use_criu()
own_network()
main(lambda: try_all(CASES))
