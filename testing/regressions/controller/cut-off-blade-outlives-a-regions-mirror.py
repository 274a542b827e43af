#!/usr/bin/python3
# id: keep-1b
"""Runs keep-1 on a region, whose mirror is restarted. The region must give no data."""

import os
import runpy
from pathlib import Path

os.environ.update(KIND="region")
runpy.run_path(str(Path(__file__).with_name("cut-off-blade-wins-after-a-forced-recovery.py")))
