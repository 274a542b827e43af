"""Runs `a-slow-rack-makes-a-move-copy-all-in-the-pause.py` with MODE=load, in which another tenant fills the link."""
# expected to fail: While another tenant fills the link to the memory blades, a move can still pause its service for over 10 s.
# race: it showed in one run of eleven
# one way: a movable service is always traced

import os
import sys
from pathlib import Path

script = Path(__file__).with_name("a-slow-rack-makes-a-move-copy-all-in-the-pause.py")
os.execve(sys.executable, [sys.executable, "-B", script], os.environ | {"MODE": "load"})
