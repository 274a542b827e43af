#!/usr/bin/python3
# id: operator-9b
# variants: MODE=running
"""Runs operator-9 on a controller replica's folder, in place of a storage blade's."""

import os
import runpy
from pathlib import Path

os.environ.setdefault("MODE", "replica")
runpy.run_path(str(Path(__file__).with_name("an-earlier-folder-wins-after-going-back.py")))
