"""Two healthy services move, with no fault and no change during the move. Each must keep its memory, by moving or by a refusal.

CONTROL=1 moves nothing."""
# id: move-6 at 27a980e6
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
