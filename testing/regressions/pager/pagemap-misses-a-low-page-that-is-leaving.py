#!/usr/bin/env python3
# expected to fail when traced: Without the gate, a program's read of `pagemap` for addresses under 64 TiB can show a page that is leaving just then as neither present nor swapped.
# loss: a page that holds data is called empty
# race: the read must come between two calls of the evictor
"""A program reads the `pagemap` entries of memory at low addresses, while another thread keeps its pages coming and going."""

import os
import runpy
from pathlib import Path

os.environ["SCENES"] = "busy-low-read busy-low-seek"
runpy.run_path(str(Path(__file__).with_name("pagemap-shows-remote-pages-as-swapped.py")))
