#!/usr/bin/env python3
# expected to fail when traced: Without the gate, an ignored signal wakes a thread as a handled one does natively. That can split its write to a terminal, shorten a zero-copy send, or make a `semop` miss a brief zero.
# loss: a short count
"""Two threads write records to a terminal. One gets an ignored signal, and the records get mixed. With CONTROL=1 it gets none."""

import os
import runpy
from pathlib import Path

os.environ["TRIGGER"] = "signals"
runpy.run_path(str(Path(__file__).with_name("a-childs-exit-tears-a-write-to-a-terminal.py")))
