"""Snapshots and clones that a restore makes from one another must each read as they were saved.

Between the snapshots, pages are written and trimmed at random, and so is a clone."""

import random

from harness import MIB, PAGE, Rack, main
from harness.disks import connect

SIZE = 16 * MIB


def test():
    with Rack("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        draw, expected = random.Random(1), {"db": bytearray(SIZE)}

        def change(name):
            disk = connect(rack.export(name, "--name", "writer")[0])
            for _ in range(4):
                length = draw.choice([1, 3, 1500]) * PAGE
                at = draw.randrange(0, SIZE - length, PAGE)
                data = draw.choice([draw.randbytes(length), bytes(length)])
                disk.pwrite(data, at) if any(data) else disk.trim(length, at)
                expected[name][at : at + length] = data
            disk.shutdown()
            rack("stop", "writer")

        rack("volume", "create", "db", "--size", "16MiB")
        for day in range(5):
            change("db")
            rack("volume", "snapshot", f"db@{day}")
            expected[f"db@{day}"] = expected["db"].copy()
        rack("volume", "clone", "db@2", "trial")
        expected["trial"] = expected["db@2"].copy()
        change("trial")
        rack("backup", rack.root / "saved")
        rack("restore", rack.root / "saved")
        change("db")
        wrong = [name for name, data in expected.items() if connect(rack.export(name)[0]).pread(SIZE, 0) != data]
        return wrong, f"of {len(expected)} volumes, these differ: {wrong}"


main(test)
