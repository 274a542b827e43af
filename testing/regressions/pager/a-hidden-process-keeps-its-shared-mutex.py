#!/usr/bin/env python3
# variants: HOW=spawns
"""A process that forbids inspection must leave its shared mutex released too, though the kernel does not tell an ordinary user's
pager where its threads have their lists. With HOW=spawns the thread begins after that."""

import os
import runpy
from pathlib import Path

os.environ.setdefault("HOW", "hides")
runpy.run_path(str(Path(__file__).with_name("a-killed-task-releases-its-shared-mutex.py")))
