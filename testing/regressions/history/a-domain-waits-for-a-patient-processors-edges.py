#!/usr/bin/python3
# id: audit-1b
# expected to fail: After a takeover, declarations wait for a missing processor blade's whole `silence` if one of its tasks may be in the domain.
"""Runs audit-1 with a patient task that may or may not be in the blade's domain."""

import os
import runpy
from pathlib import Path

os.environ["MODE"] = "maps"
runpy.run_path(str(Path(__file__).with_name("patient-processor-blocks-every-declaration.py")))
