#!/usr/bin/python3
"""A volume forked under 1f194d9 from a backup in which it was degraded, and the blade with the other side has crashed.

`old_forks.py` says what the folder holds. CONTROL=1 asks for the side that was serving.
"""

from regressions.storage.area import main_with_rack
from regressions.storage.old_forks import loses_a_side

main_with_rack(lambda rack: loses_a_side(rack, "forked-crashed"))
