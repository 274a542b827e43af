#!/usr/bin/env python3
# id: trace-3
"""An io_uring closes the socket of a send that has just blocked. After an ignored signal, the rest goes to the socket
that has taken its number. With CONTROL=1 there is no signal."""

import os
import runpy
from pathlib import Path

os.environ["SCENES"] = "ring ring ring"
runpy.run_path(str(Path(__file__).with_name("call-goes-to-another-regular-file.py")))
