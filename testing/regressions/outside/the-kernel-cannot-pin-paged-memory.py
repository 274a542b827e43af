# id: outside-8 at 0ef09670
# expected to fail: Registering fresh memory with AF_XDP fails with `EFAULT`.
"""A paged program registers fresh memory with an AF_XDP socket. That must work as it does natively (U16), or be listed under
"Calls that fail" (U17). CONTROL=1 locks the memory first."""

import os
from pathlib import Path

from harness import CONTROL, PagingRack, main, need


def test():
    with PagingRack() as rack:
        command = [rack.build("xdp.c"), *(["locked"] if CONTROL else [])]
        native, paged = (rack.run(cap, *command).communicate(timeout=60)[0].strip() for cap in (None, "16MiB"))
        need(native == "registered", f"natively it said {native}")
        is_listed = "XDP" in (Path(os.environ["FATEWIRE_SRC"]) / "docs/compatibility.md").read_text()
        return "registered" not in paged and not is_listed, f"under `run` it said {paged!r}"


main(test)
