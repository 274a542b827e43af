"""A borrower has 80 MiB of a pool of 200. A floor of 180 MiB takes memory back until the borrower's remote quota is full, and then waits.
The borrower grows by 60 MiB, while most of the pool is unused. CONTROL=1 asks for no floor."""

from harness import CONTROL, main, until
from holder import await_waiting, grow, hold, pooled_rack, start


def test():
    with pooled_rack("--local-pool", "200MiB") as rack:
        rack("tenant", "set", "default", "--memory", "32MiB")
        borrower = hold(rack, "borrower", "10MiB..", 80)
        if not CONTROL:
            await_waiting(start(rack, "cache", "180MiB", "--tenant", "bob"))
            until("the quota to fill", lambda: rack.task("borrower")["remote_bytes"] >= 16 << 20)
        has_grown = grow(borrower, 60)
        return not has_grown, f"the borrower {'grew' if has_grown else 'was ended'}"


main(test)
