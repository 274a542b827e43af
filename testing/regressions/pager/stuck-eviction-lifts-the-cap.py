#!/usr/bin/env python3
# id: pager-K39
# variants: STUCK=pin
"""While one thread's fork is held up, another fills 128 MiB of local memory under a cap of 16 MiB.

With STUCK=pin it is the evictor that waits, for a read-only page that a call has pinned. With CONTROL=1 nothing is held up. Needs root.
"""

import os
import re

from harness import CONTROL, PagingRack, SetUpFailed, finish, main


def test():
    with PagingRack() as rack:
        status, output = finish(rack.run("16MiB", rack.build("stuck-fork.c"), *[] if CONTROL else [os.environ.get("STUCK", "hold")]), 25)
    if status == 2:
        raise SetUpFailed(output)
    resident = re.search(r"resident (\d+)", output)
    if not resident:
        return True, f"the program did not finish: status {status}: {output}"
    return int(resident[1]) > 32, f"{resident[1]} MiB are local under a cap of 16 MiB"


main(test)
