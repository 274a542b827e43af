#!/usr/bin/python3
# id: recover-7b
"""Runs recover-7 with no election between the copy of the logs and the cut."""

import os
import runpy
from pathlib import Path

os.environ["MODE"] = "quiet"
runpy.run_path(str(Path(__file__).with_name("old-log-revives-a-cut-off-memory-blade.py")))
