#!/usr/bin/env python3
# expected to fail: A process that dies just after the page of a robust mutex that it holds has been evicted can leave a shared one locked. That takes a kill of its whole task, or a process that an ordinary user's `run` may not inspect.
# loss: a dead owner's mutex stays locked
# race: the pager must not have read the thread's list between the lock and the kill
"""The pager fetches such a page at its next look at the threads' lists. A process with many threads gets one only every few
batches until it has been seen to hold a mutex, which widens the window."""

import os
import runpy
from pathlib import Path

os.environ["HOW"] = "crowds"
runpy.run_path(str(Path(__file__).with_name("a-killed-task-releases-its-shared-mutex.py")))
