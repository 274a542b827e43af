#!/usr/bin/python3
# id: clients-9
# variants: MODE=tail
# both ways: the pager guards mapped files
"""`cp` of a sparse disk image onto a volume under `run --map` exits 0 and leaves the volume's old data in the holes.

The image is as large as the volume. MODE=tail: it ends with its hole. CONTROL=1 copies the same bytes from a file without holes."""

import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness import CONTROL, MIB, say
from regressions.clients.area import main_with_rack


def body(rack):
    rack.up()
    rack.fw("volume", "create", "data", "--size", "8MiB")
    Path("old.img").write_bytes(b"old." * (2 * MIB))
    with open("new.img", "wb") as file:
        if CONTROL:
            file.write(bytes(8 * MIB))
        file.seek(0)
        file.write(b"new!" * 4096)
        file.seek(8 * MIB - 4096)
        file.truncate(8 * MIB) if os.environ.get("MODE") == "tail" else file.write(b"new!" * 1024)
    run = lambda *argv, **more: rack.fw("run", "--local", "32MiB", "--map", "data:disk", "--", *argv, **more)
    run("sh", "-ec", "cp new.img disk; cmp new.img disk")  # Nothing is in the way on a new volume.
    run("cp", "old.img", "disk")
    copy = run("cp", "new.img", "disk", check=False)
    run("dd", "if=disk", "of=back.img", "bs=1M")
    back = Path("back.img").read_bytes()
    say(
        f"cp gave {copy.returncode} {copy.stderr.strip()}; the volume has {back.count(b'old.') * 4} bytes of the old image"
    )
    if copy.returncode == 0 and back != Path("new.img").read_bytes():
        return True, "cp succeeded, and the volume differs from its source"
    return False, "the copy is whole, or cp reported an error"


main_with_rack(body)
