#!/usr/bin/env python3
# id: trace-5
"""A program unlocks the POSIX lock that its wrapper took before it executed `run`. The file stays locked until `run`
exits. With CONTROL=1 the lock belongs to the open file, and not to the process."""

import os
import runpy
from pathlib import Path

os.environ["SCENE"] = "unlock"
runpy.run_path(str(Path(__file__).with_name("inherited-lock-is-released.py")))
