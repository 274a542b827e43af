#!/usr/bin/python3
# variants: FOLDER=forked-degraded
"""A volume forked under 1f194d9, and the cluster is upgraded before the blade with the other side has returned.

That side must be kept. `old_forks.py` says what the folders hold. CONTROL=1 asks for the side that was serving.
"""

import os

from regressions.storage.area import main_with_rack
from regressions.storage.old_forks import loses_a_side

main_with_rack(lambda rack: loses_a_side(rack, os.environ.get("FOLDER", "forked")))
