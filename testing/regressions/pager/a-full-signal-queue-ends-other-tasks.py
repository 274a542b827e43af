# expected to fail when untraced: Without `CAP_SYS_RESOURCE`, an untraced task is ended, with that cause, if it makes or ends a thread while root's queue of signals is full.
# race: it cannot show where root has that capability
# alone: it queues thousands of signals, which count against all of root's processes
"""The scene of pager-3, in which both tasks must end as they do natively. With CONTROL=1 only ten signals are queued."""

import os
import runpy
from pathlib import Path

os.environ["MUST_LIVE"] = "1"
runpy.run_path(str(Path(__file__).with_name("a-full-signal-queue-hangs-other-tasks.py")))
