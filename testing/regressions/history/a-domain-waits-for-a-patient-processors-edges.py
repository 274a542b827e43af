#!/usr/bin/python3
# id: audit-1b
# expected to fail: a new switch waits for a missing processor's `silence` if its tasks' touches could change a domain
"""Runs audit-1 with a patient task that may or may not be in the blade's domain."""

import os
import runpy
from pathlib import Path

os.environ["MODE"] = "maps"
runpy.run_path(str(Path(__file__).with_name("patient-processor-blocks-every-declaration.py")))
