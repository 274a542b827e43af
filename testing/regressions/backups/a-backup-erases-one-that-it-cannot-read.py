# id: backup-5 at 0ef09670
"""`backup` does not erase another cluster's backup because it could not read the manifest.

A cluster is lost. Its nightly backup runs on the empty new one before anybody has restored, which is normally refused.
MODE=eio (the default): the backup's disk fails one read of the manifest (strace makes it give EIO). The files are sound.
MODE=flip: one bit of the manifest is wrong. The operator later puts back a good copy of that small file.
CONTROL=1 has no fault.
"""
# variants: MODE=flip

import os
import shutil
from pathlib import Path

from harness import CONTROL, MODE, need
from regressions.storage.area import main_with_rack, sh
from regressions.storage.backups import reads, write


def test(rack):
    saved = rack.path("saved")
    manifest, chunks = Path(saved, "manifest"), Path(saved, "fatewire-chunks")
    rack.up()
    rack("volume", "create", "v", "--size", "16MiB")
    write(rack, 1)
    rack("backup", saved)
    good, before = manifest.read_bytes(), len(os.listdir(chunks))
    rack("down")
    shutil.rmtree(rack.dir)
    rack.up()

    fault = []
    if not CONTROL and MODE == "flip":
        manifest.write_bytes(good[:5] + bytes([good[5] ^ 1]) + good[6:])
    elif not CONTROL:
        fault = ["strace", "-f", "-o", rack.path("trace"), "-P", manifest, "-e", "inject=read:error=EIO:when=1"]
    nightly = sh(*fault, *rack.argv("backup", saved), env=rack.env, check=False)
    if fault:
        need("INJECTED" in Path(rack.path("trace")).read_text(), "no read failed")
    elif not CONTROL:
        manifest.write_bytes(good)

    restore = rack.attempt("restore", saved)
    is_back = restore.returncode == 0 and rack.named("volumes", "v") and reads(rack, 1)
    return not is_back, (
        f"backup exits with {nightly.returncode}: {(nightly.stdout + nightly.stderr).strip()}; chunks: {before} before, "
        f"{len(os.listdir(chunks))} after; restore says: {(restore.stdout + restore.stderr).strip()}"
    )


main_with_rack(test, 100)
