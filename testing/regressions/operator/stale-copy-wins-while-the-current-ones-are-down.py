#!/usr/bin/python3
# id: controller-17
"""Runs admin-6 on restored logs, and starts the blades with the current copies late."""

import os
import runpy
from pathlib import Path

os.environ.update(MODE="backup", LATE="1")
runpy.run_path(str(Path(__file__).with_name("stale-copy-wins-after-a-forced-recovery.py")))
