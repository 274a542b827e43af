#!/usr/bin/env python3
# id: trace-9
"""Ctrl-Z does not give the shell its prompt back from `run -- setsid -w`."""

import os
import runpy
from pathlib import Path

os.environ["SCENE"] = "setsid"
runpy.run_path(str(Path(__file__).with_name("terminal-keys-do-nothing.py")))
