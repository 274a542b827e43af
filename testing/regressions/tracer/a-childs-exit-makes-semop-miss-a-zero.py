#!/usr/bin/env python3
# id: rerun-6
# timing: each child must outlast its parent's stop, or the open bug of an-ignored-signal-tears-a-write-to-a-terminal shows
"""One thread waits for a System V semaphore to be zero. Another waits for children, and at their exits the first sleeps
through a zero. With CONTROL=1 there are no children."""

import os
import runpy
from pathlib import Path

os.environ["SCENE"] = "semaphore"
runpy.run_path(str(Path(__file__).with_name("a-childs-exit-tears-a-write-to-a-terminal.py")))
