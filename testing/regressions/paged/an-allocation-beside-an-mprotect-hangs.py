"""Through the gate, a thread makes its process's first large allocation while another is in an `mprotect`. The process must get its
evictor, though no other memory call follows. CONTROL=1 ends the other thread's calls first."""
# id: paged-2 at 27a980e6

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
