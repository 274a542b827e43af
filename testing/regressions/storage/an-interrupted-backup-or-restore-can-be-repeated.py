#!/usr/bin/python3
"""A backup is killed as it writes a chunk, and a restore as it reads one of its second volume. A named pipe in the chunk's
place holds each at that point. The earlier backup and both volumes must stay whole, and repeating each command must finish it
and leave nothing.
"""

import hashlib
import os
import subprocess

from harness import FATEWIRE
from regressions.storage.area import main_with_rack, pages
from regressions.storage.backups import PAGES, reads, write


def test(rack):
    folder = rack.root / "backup"

    def chunk(version):
        content = (b"\xff" * (PAGES // 8)).ljust(128, b"\0") + pages(0, PAGES, version)
        return folder / "fatewire-chunks" / hashlib.sha256(content).hexdigest(), content

    def names():
        return sorted(it["name"] for it in rack.status()["volumes"])

    def interrupt(command, is_there):
        rack.helpers.append(process := subprocess.Popen([FATEWIRE, command, folder], env=rack.env))
        assert rack.wait(is_there)
        process.kill()
        process.wait()
        assert rack.wait(lambda: not any(it["tasks"] for it in rack.status()["volumes"]))

    rack.up()
    for version, name in enumerate("ab", 1):
        rack.fw("volume", "create", name, "--size", "16MiB")
        write(rack, version, name)
    rack.fw("backup", folder)
    manifest = (folder / "manifest").read_bytes()
    write(rack, 3, "a")
    os.mkfifo(chunk(3)[0])
    interrupt("backup", lambda: len(names()) == 4)
    assert (folder / "manifest").read_bytes() == manifest and chunk(1)[0].exists()
    chunk(3)[0].unlink()
    rack.fw("backup", folder)
    assert names() == ["a", "b"] and not chunk(1)[0].exists()

    # The pipe answers the check of the backup, and not the copy.
    path, content = chunk(2)
    path.rename(folder / "aside")
    os.mkfifo(path)
    rack.helpers.append(subprocess.Popen(["cp", folder / "aside", path]))
    interrupt("restore", lambda: len(names()) == 4)
    assert names()[:2] == ["a", "b"] and reads(rack, 3, "a") and reads(rack, 2, "b")
    path.unlink()
    path.write_bytes(content)
    write(rack, 4, "a")
    said = rack.fw("restore", folder).stdout
    versions = {"a": 3, "a@replaced-1": 4, "b": 2, "b@replaced-1": 2}
    bad = [name for name, version in versions.items() if not reads(rack, version, name)]
    return bad or names() != list(versions) or "a@replaced-1" not in said, f"{bad=}, {names()}: {said}"


main_with_rack(test)
