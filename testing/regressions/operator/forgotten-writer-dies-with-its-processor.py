#!/usr/bin/python3
# id: manage-8b
"""Like manage-8, but the writer dies with its processor blade, before the recovery. The region is `healthy`, and serves
the half-written output.
CONTROL=1 keeps the surviving replica up to date, so nothing is forgotten."""

import runpy
from pathlib import Path

runpy.run_path(str(Path(__file__).with_name("a-forgotten-writer-taints-nothing.py")), {"ALSO_KILLED": ["r0-proc0"]})
