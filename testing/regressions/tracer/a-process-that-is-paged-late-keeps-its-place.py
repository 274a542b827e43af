# traced only: it needs the larger share that a traced script's small processes have
"""A small process is paged to make room for a younger one that thrashes. It then waits for that one, as if it were the youngest."""

from harness import PagingRack, finish, main, need


def test():
    with PagingRack() as rack:
        status, output = finish(rack.run("64MiB", rack.build("elder.c")), 60)
        need(status in (0, 1), f"status {status}: {output}")
        return status, f"the {'younger' if status else 'older'} process ended first"


main(test)
