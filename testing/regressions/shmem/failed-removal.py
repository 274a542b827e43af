#!/usr/bin/env python3
# id: shmem-3
"""After an MADV_REMOVE that fails at a sealed memfd, the pager guesses wrongly how far the kernel got.
It drops remote pages that were not removed (failed-removal), or keeps those that were (half-removal). CONTROL=1 gives the call one mapping only."""

from regressions.shmem.area import scene

scene("failed-removal half-removal", "shared memory was wrong after a failed MADV_REMOVE")
