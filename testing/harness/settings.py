"""What a script is told through its environment, and the sizes that all share."""

import os
import shutil
import sys
from pathlib import Path

FATEWIRE = os.environ.get("FATEWIRE") or shutil.which("fatewire") or "fatewire"
# Leave the bug's trigger out. No script may then show its bug.
CONTROL = os.environ.get("CONTROL") == "1"
# Keep the scratch folders, for their logs.
KEEP = os.environ.get("KEEP") == "1"
# Keep only the racks' logs. The runner sets this, and removes them unless the test has failed.
KEEP_LOGS = os.environ.get("KEEP_LOGS") == "1"
# The variant, in a script that has some.
MODE = os.environ.get("MODE")
# The script's folder, which has its C programs.
HERE = Path(sys.argv[0]).resolve().parent

PAGE = 4096
MIB = 1 << 20
NOBODY = 65534
