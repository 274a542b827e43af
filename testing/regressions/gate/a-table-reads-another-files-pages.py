# id: gate-4 at 0ef09670
"""Two files of an overlay lie in layers on different file systems, and have the same inode number. A program maps each as a library,
and discards unwritten pages of the second one's table. They then have the first file's contents.
With CONTROL=1 the tables stay writable, and so are not copied."""

import os

from harness import PAGE, need, sh
from scene import play


def mount(kind, path, options):
    path.mkdir()
    sh("mount", "-t", kind, "-o", options, kind, path)


def mount_layers(rack):
    for mark, name in enumerate(["first", "second"], 1):
        mount("tmpfs", rack.root / name, "size=4M")
        (rack.root / name / name).write_bytes(bytes([mark]) * 257 * PAGE)
    mount("overlay", layers := rack.root / "layers", f"lowerdir={rack.root}/first:{rack.root}/second,xino=off")
    need(os.stat(layers / "first").st_ino == os.stat(layers / "second").st_ino, "the inode numbers differ")


play("tables.c", "two-files", prepare=mount_layers)
