#!/usr/bin/env python3
# id: trace-7
"""Threads are killed while they make traced calls. Now and then a shared robust mutex stays locked for ever, if its thread
also held one in a remote page. With CONTROL=1 they sleep."""

import os
import runpy
from pathlib import Path

os.environ.update(SCENE="killed", ROUNDS="300")
runpy.run_path(str(Path(__file__).with_name("threads-that-exit-together-keep-a-mutex.py")))
