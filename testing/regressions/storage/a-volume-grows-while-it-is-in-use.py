#!/usr/bin/python3
"""An exported volume and a mounted one are resized. The export's next connection and the next mount must have the room, and
deleting a volume must free its later extents too.
"""

import json
import shutil
from pathlib import Path

from harness import MIB
from harness.disks import connect
from regressions.storage.area import check, fill, main_with_rack


def test(rack):
    rack.up()
    for name in "v", "files":
        rack.fw("volume", "create", name, "--size", "32MiB")
    (uri,), export, folder = rack.export("v"), rack.last_export, rack.path("folder")
    early = connect(uri)
    rack.fw("volume", "mount", "files", folder, "--name", "mount")
    Path(folder + "/file").write_text("kept")

    assert "cannot shrink" in rack.fw("volume", "resize", "v", "--size", "16MiB", check=False).stderr
    rack.fw("volume", "resize", "v", "--size", "64MiB")
    assert "next starts" in rack.fw("volume", "resize", "files", "--size", "1GiB").stdout
    if not rack.wait(lambda: connect(uri).get_size() == 64 * MIB):
        return True, "the export has kept its size"
    late = connect(uri)
    fill(early, 0, 8)
    fill(late, 16376, 8)
    late.flush()
    rack.fw("stop", export)
    rack.fw("down")
    rack.up_again()
    bad = [check(rack.open("v"), first, 8) + (rack.fw("stop", rack.last_export).returncode,) for first in (0, 16376)]

    rack.fw("volume", "mount", "files", folder)
    room, text = shutil.disk_usage(folder).free // MIB, Path(folder + "/file").read_text()
    rack.fw("volume", "delete", "v")
    rack.fw("down")
    rack.up_again()
    rack.healthy("files")
    forgotten = json.loads(rack.fw("volume", "prune", "--json").stdout)["forgotten"]
    return any(map(any, bad)) or room < 800 or text != "kept" or forgotten, f"{bad=}, {room=} MiB, {text=}, {forgotten=}"


main_with_rack(test)
