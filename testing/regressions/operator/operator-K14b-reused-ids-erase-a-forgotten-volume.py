#!/usr/bin/python3
"""Runs operator-K14 with two starts on the old logs."""

import os
import runpy
from pathlib import Path

os.environ.update(MODE="log", STARTS="2")
runpy.run_path(str(Path(__file__).with_name("operator-K14-a-forgotten-volume-is-erased.py")))
