#!/usr/bin/env python3
# expected to fail: If `run` is not root, a process that forbids inspection can leave a shared robust mutex locked at its death, when it also held one in a remote page.
# loss: a dead owner's mutex stays locked
"""The kernel tells an ordinary user's pager neither where such a process has its list of robust mutexes, nor what is in it."""

import os
import runpy
from pathlib import Path

os.environ["HOW"] = "hides"
runpy.run_path(str(Path(__file__).with_name("a-killed-task-releases-its-shared-mutex.py")))
