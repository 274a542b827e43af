# expected to fail: A program outside `run` gets old listings and sizes through a dead `volume mount`'s open folders, once another host has written the volume.
# loss: old data
"""A program has a folder of a mount open. The mount is killed, and another host lengthens a file there.
`stat` must then give the new size or an error. CONTROL=1 changes the file through the first mount, and kills nothing."""

import os
import runpy
from pathlib import Path

os.environ["HELD"] = "folder"
runpy.run_path(str(Path(__file__).with_name("dead-mounts-pages-outlast-another-hosts-write.py")))
