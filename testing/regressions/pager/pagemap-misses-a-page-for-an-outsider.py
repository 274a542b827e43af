#!/usr/bin/env python3
# expected to fail: A read of `pagemap` by a process outside the task can show a page that is leaving just then as neither present nor swapped.
# loss: a page that holds data is called empty
# race: the read must come between two calls of the evictor
# one way: the outsider is not followed at all
"""A process outside the task reads the `pagemap` of a program whose pages keep coming and going."""

import os
import runpy
from pathlib import Path

os.environ["MODE"] = "outsider"
runpy.run_path(str(Path(__file__).with_name("pagemap-shows-remote-pages-as-swapped.py")))
