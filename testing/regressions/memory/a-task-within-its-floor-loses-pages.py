"""A program that holds 12 MiB has a floor of 24 MiB, so nothing of it may leave when a neighbour fills the pool.
CONTROL=1 starts the neighbour first."""

import time

from harness import CONTROL, MIB, main, until
from holder import hold, pooled_rack


def test():
    with pooled_rack("--local-pool", "144MiB") as rack:
        if CONTROL:
            hold(rack, "neighbour", "8MiB..", 200)
        # Nobody reads its output, so it keeps its one block.
        rack.run("24MiB..", "dd", "if=/dev/urandom", "bs=12M", "iflag=fullblock", options=["--name", "keeper"])
        until("its block", lambda: (rack.task("keeper") or {}).get("local_bytes", 0) >= 12 * MIB)
        if not CONTROL:
            hold(rack, "neighbour", "8MiB..", 200)
        time.sleep(1)
        keeper = rack.task("keeper")
        local, remote = keeper["local_bytes"] / MIB, keeper["remote_bytes"] / MIB
        return remote > 0, f"with a floor of 24 MiB, it has {local:.1f} MiB local and {remote:.1f} MiB remote"


main(test)
