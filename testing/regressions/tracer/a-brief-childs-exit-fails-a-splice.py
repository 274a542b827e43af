#!/usr/bin/env python3
"""As rerun-5, with children that exit at once. With CONTROL=1 there are no children."""

import os
import runpy
from pathlib import Path

os.environ.update(SCENE="rotation", TRIGGER="brief")
runpy.run_path(str(Path(__file__).with_name("a-childs-exit-tears-a-write-to-a-terminal.py")))
