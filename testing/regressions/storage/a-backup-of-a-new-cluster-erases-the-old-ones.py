#!/usr/bin/python3
# variants: HOW=rack
"""A cluster is lost, and its nightly backup runs on the empty new one before anybody has restored. With HOW=rack, a second rack is
saved into the first one's folder. The only copy of the volume must outlive that.
"""

import os
import shutil

from regressions.storage.area import main_with_rack
from regressions.storage.backups import reads, write


def test(rack):
    folder, is_by_rack = rack.path("backup"), os.environ.get("HOW") == "rack"
    rack.up("--racks", 1 + is_by_rack)
    rack.fw("volume", "create", "v", "--size", "16MiB", "--rack", 0)
    write(rack, 1)
    rack.fw("backup", folder, "--rack", 0)
    if is_by_rack:
        rack.fw("volume", "delete", "v")
    else:
        rack.fw("down")
        shutil.rmtree(rack.env["FATEWIRE_DIR"])
        rack.up()
    if not os.environ.get("CONTROL"):
        rack.fw("backup", folder, "--rack", int(is_by_rack), check=False)
    said = rack.fw("restore", folder).stdout.strip()
    return "volumes 1," not in said or not reads(rack, 1), said


main_with_rack(test)
