#!/usr/bin/env python3
# id: trace-8
"""`suspend` in an interactive bash under `run` does not give the outer shell its prompt back."""

import os
import runpy
from pathlib import Path

os.environ["SCENE"] = "suspend"
runpy.run_path(str(Path(__file__).with_name("terminal-keys-do-nothing.py")))
