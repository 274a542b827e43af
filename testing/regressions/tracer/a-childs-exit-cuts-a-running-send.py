#!/usr/bin/env python3
# id: rerun-2
# timing: each child must outlast its parent's stop, or the open bug of an-ignored-signal-tears-a-write-to-a-terminal shows
# variants: SCENE=control
"""One thread sends on a blocking TCP socket with `MSG_ZEROCOPY`, or with control data. Another waits for children, and at
their exits the sends return short counts. With CONTROL=1 there are no children."""

import os
import runpy
from pathlib import Path

os.environ.setdefault("SCENE", "zerocopy")
runpy.run_path(str(Path(__file__).with_name("a-childs-exit-tears-a-write-to-a-terminal.py")))
