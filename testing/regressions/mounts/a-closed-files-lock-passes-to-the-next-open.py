"""Four processes each close a `--map` file that has a lock, open it again and lock another record. The first lock must go.
CONTROL=1 unlocks before each `close`."""

from harness import CONTROL, PagingRack, finish, main, need


def test():
    with PagingRack() as rack:
        rack("region", "create", "r", "--size", "1MiB")
        program = rack.build("reopener.c")
        task = rack.run("64MiB", program, "file", *["unlock"] * CONTROL, options=["--map", "r:file"])
        status, output = finish(task, 55)
    need(status in (0, 1), f"status {status}: {output}")
    return status, "; ".join(output.splitlines()) or "every lock ended with its file"


main(test)
