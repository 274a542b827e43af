#!/usr/bin/env python3
# id: trace-12
# traced only: a network file system rules the gate out
# expected to fail: A direct read on NFS can be lost if a process outside the task takes the descriptor with `pidfd_getfd` and sets `O_DIRECT`.
# loss: the data of a read
# race: the read must come before the next scan
"""A process outside the task takes its descriptor of a file on NFS with `pidfd_getfd`, and sets `O_DIRECT`. Pages are
still evicted, so a read on that descriptor could be lost. The list of mounts is a mock, and no lost read is shown."""

import os
import runpy
from pathlib import Path

os.environ["SCENE"] = "loses"
runpy.run_path(str(Path(__file__).with_name("descriptor-crosses-the-tasks-edge.py")))
