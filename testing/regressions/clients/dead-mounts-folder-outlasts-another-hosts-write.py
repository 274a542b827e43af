"""A program has a folder of a mount open. The mount is killed, and another host is to lengthen a file there. That must be refused, or
`stat` must give the new size or an error. CONTROL=1 changes the file through the first mount, and kills nothing."""

import os
import runpy
from pathlib import Path

os.environ["HELD"] = "folder"
runpy.run_path(str(Path(__file__).with_name("dead-mounts-pages-outlast-another-hosts-write.py")))
