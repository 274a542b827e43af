#!/usr/bin/env python3
# id: tenant-6b
"""One thread closes descriptor 3 and opens a file, which gets another number while a second thread maps shared memory.
CONTROL=1 makes the mappings too small to be paged."""

import os
import runpy
from pathlib import Path

os.environ["NUMBER"] = "3"
runpy.run_path(str(Path(__file__).with_name("shared-mmap-takes-the-lowest-descriptor.py")))
