#!/usr/bin/env python3
# id: trace-15
# variants: SCENE=zerocopy
"""Two threads write records to a terminal, or one sends with `MSG_ZEROCOPY`. Another closes pipes that they never use,
and the records get mixed, or the sends return short counts. With CONTROL=1 it closes nothing."""

import os
import runpy
from pathlib import Path

os.environ["TRIGGER"] = "closes"
runpy.run_path(str(Path(__file__).with_name("a-childs-exit-tears-a-write-to-a-terminal.py")))
