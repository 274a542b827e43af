#!/usr/bin/python3
# id: lease-7b
# variants: MODE=thread
"""Runs lease-7 with large packets to the processor's host dropped, or with MODE=thread with the pipelines stopped."""

import os
import runpy
from pathlib import Path

os.environ.setdefault("MODE", "ports")
runpy.run_path(str(Path(__file__).with_name("faults-of-page-links-that-no-takeover-ends.py")))
