#!/usr/bin/python3
# variants: HOW=declared
"""A file is written to a mounted volume and never synced. A clone of a snapshot that is taken next must have it."""

import os
from pathlib import Path

from regressions.storage.area import main_with_rack


def test(rack):
    rack.up()
    rack.fw("volume", "create", "v", "--size", "64MiB")
    folder, ready = rack.path("folder"), rack.root / "ready"
    if os.environ.get("HOW") == "declared":
        program = f"echo cached > {folder}/file; touch {ready}; exec sleep 600"
        rack.fw("run", "--detach", "--local", "16MiB", "--volume", f"v:{folder}", "--", "sh", "-c", program)
        assert rack.wait(ready.exists)
    else:
        rack.fw("volume", "mount", "v", folder)
        Path(folder + "/file").write_text("cached\n")
    rack.fw("volume", "snapshot", "v@now")
    rack.fw("volume", "clone", "v@now", "clone")
    other = rack.path("other")
    done = rack.fw("run", "--local", "16MiB", "--volume", f"clone:{other}", "--", "cat", other + "/file", check=False)
    return done.stdout != "cached\n", f"the clone has {done.stdout!r} {done.stderr}"


main_with_rack(test)
