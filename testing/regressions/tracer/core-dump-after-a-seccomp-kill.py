#!/usr/bin/env python3
# id: tracer-6b
"""The core dump of a process that its seccomp filter has killed has zeros for its remote pages."""

import os
import runpy
from pathlib import Path

os.environ["SCENE"] = "filter"
runpy.run_path(str(Path(__file__).with_name("core-dumps-with-zeros.py")))
