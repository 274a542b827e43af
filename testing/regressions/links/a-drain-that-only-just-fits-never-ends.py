# id: links-6 at 0ef09670
"""`drain` returns once the copies are elsewhere, or refuses without room (O45).

Five hosts each have a storage blade of 256 MiB. They hold COUNT volumes (54) of SIZE MiB (7), whose copies would fit on three blades,
36 on each. Two blades are drained, one after the other. CONTROL=1 makes 36 volumes.
"""

import os

from harness import CONTROL, SpreadRack, main
from scene import whole

COUNT, SIZE = 36 if CONTROL else int(os.environ.get("COUNT", "54")), os.environ.get("SIZE", "7")
SHARES = {f"h{n}": f'controllers = ["ctl{n}"]\n' * (n < 3) + f"racks.0 = {{ switches = {int(n < 2)}, storage = 1 }}" for n in range(5)}


def test():
    with SpreadRack(SHARES, head='pipelines = 2\nblade_size = "256MiB"') as rack:
        whole(rack, 10)
        for n in range(COUNT):
            rack("volume", "create", f"v{n}", "--size", f"{SIZE}MiB")
        rack("drain", "h0-r0-disk0")
        done = rack.attempt("drain", "h1-r0-disk0", timeout=90)
        print(rack("capacity"), rack("status").splitlines()[0], sep="\n")
        return done.returncode and "cannot be drained" not in done.stderr, f"drain gave {done.returncode}: {done.stderr.strip().splitlines()[-1:]}"


main(test)
