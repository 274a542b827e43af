#!/usr/bin/env python3
# id: rerun-5
"""One thread is blocked in a splice to a log. Another rotates the log with `dup2` and runs a child, as if to compress the
old one. At the child's exit the splice fails with EBADF. With CONTROL=1 there are no children."""

import os
import runpy
from pathlib import Path

os.environ["SCENE"] = "rotation"
runpy.run_path(str(Path(__file__).with_name("a-childs-exit-tears-a-write-to-a-terminal.py")))
