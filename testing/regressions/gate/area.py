"""The gate: a rack whose programs run untraced."""

import mmap
import os
import resource
import tempfile

from harness import PagingRack, Patience, children

# Every kind of work that stress.c knows.
EVERYTHING = "dzxurfwstiogpa"

wait_for = Patience(step=0.002).until


class GateRack(PagingRack):
    def __init__(self, *shape):
        os.environ["FATEWIRE_GATE"] = "on"
        super().__init__(*shape)


# A process that may dump core would be traced.
resource.setrlimit(resource.RLIMIT_CORE, (0, resource.getrlimit(resource.RLIMIT_CORE)[1]))


def new_board(rack):
    """Counters that the next program shares with this script, and that outlive it."""
    with tempfile.NamedTemporaryFile(dir=rack.root, delete=False) as file:
        file.truncate(4096)
        rack.env["BOARD"] = file.name
        return memoryview(mmap.mmap(file.fileno(), 4096)).cast("Q")


def porter_of_only_task(blade):
    """The porter and the holder of its bells, once those of earlier tasks have gone."""
    [porter] = wait_for("one porter", lambda: len(found := children(blade, "fw-porter")) == 1 and found)
    return porter, *children(porter)
