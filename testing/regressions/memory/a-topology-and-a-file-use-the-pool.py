"""A topology's `local_pool` sizes its host's pool. A range in a tenant's file borrows from that, and a new range needs no restart."""

import sys

from harness import MIB, Rack, eventually, expect, main

FILE = """
tenant = "web"
[service.cache]
command = ["{python}", "-c", "import os, time; held = [os.urandom(1 << 20) for _ in range(60)]; time.sleep(999)"]
local = "{local}"
"""


def test():
    rack = Rack()
    rack.use_topology("a", "switches = 2, processors = 2, memory = 2", 40, head='local_pool = "48MiB"\n')
    with rack:

        def apply(local):
            (rack.root / "web.toml").write_text(FILE.format(python=sys.executable, local=local))
            return rack.fw("apply", rack.root / "web.toml", check=False)

        def figures():
            return [rack.task("cache")[it] // MIB for it in ("local_floor_bytes", "loan_bytes")]

        expect("the pool", [rack.json("pool")[it] for it in ("size_bytes", "is_sized")], [48 * MIB, True])
        apply("16MiB..")
        eventually("it has borrowed all the rest", figures, [16, 32])
        first = rack.task("cache")["pid"]
        apply("20MiB..24MiB")
        eventually("its new range", figures, [20, 4])
        expect("the status of a floor that does not fit", apply("49MiB..").returncode, 1)
        return rack.task("cache")["pid"] != first, f"it was process {first}, and is {rack.task('cache')['pid']}"


main(test)
