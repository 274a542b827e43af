#!/usr/bin/env python3
# id: trace-10
"""A seccomp filter kills a process's only thread, and its core dump has zeros for the remote pages."""

import os
import runpy
from pathlib import Path

os.environ["SCENE"] = "thread"
runpy.run_path(str(Path(__file__).with_name("core-dumps-with-zeros.py")))
