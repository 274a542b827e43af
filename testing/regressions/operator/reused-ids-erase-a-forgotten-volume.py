#!/usr/bin/python3
# id: operator-K14b
"""Runs operator-K14 with two starts on the old logs."""

import os
import runpy
from pathlib import Path

os.environ.update(MODE="log", STARTS="2")
runpy.run_path(str(Path(__file__).with_name("a-forgotten-volume-is-erased.py")))
