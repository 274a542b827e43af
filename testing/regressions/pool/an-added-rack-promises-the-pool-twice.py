"""A host with a pool of 200 MiB gets a second rack. A task of the first rack then has a floor of 180 MiB, and one of the second asks for 90 MiB.
Since they do not fit together, one of them must be refused. CONTROL=1 starts with both racks.

The promise (docs/pool.md): in a pool of a set size, the sum of the floors "must fit, or the task is refused with the figures", and "each rack
may promise a part of the pool, in proportion to its blades there". Instead the second task is admitted, and waits for as long as the first runs.
It blames a debt that `fatewire pool` does not show.
"""
# id: pool-4 at 27a980e6

from harness import CONTROL, MIB, finish, main
from pooled import pooled_rack


def test():
    with pooled_rack("200MiB", "--racks", 2 if CONTROL else 1) as rack:
        rack("up", "--detach", "--racks", 2)
        rack.attempt("run", "--detach", "--rack", 0, "--local", "180MiB", "--", "sleep", 100)
        second = rack.run("90MiB", "true", options=["--rack", 1])
        said = second.stdout.readline().strip()
        pool = rack.json("pool")
        floors, status = pool["floors_bytes"] // MIB, finish(second, 10)[0]
        return floors > 200 or status is None, f"floors of {floors} MiB in a pool of 200; the second task's status is {status}: {said}"


main(test)
