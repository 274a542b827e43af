#!/usr/bin/env python3
# expected to fail: For up to a second after an io_uring brings a paged process a FUSE device or a socket with kernel TLS, or an outsider turns that on for a shared socket, a read on it can be lost.
# loss: the data of a read
# race: a scan may come just then
"""A paged process opens a FUSE device through an io_uring. Its pages go on being evicted until the next scan."""

import os
import runpy

os.environ["WAYS"] = "ring"
runpy.run_path(os.path.join(os.path.dirname(__file__), "a-late-device-is-seen-at-once.py"))
