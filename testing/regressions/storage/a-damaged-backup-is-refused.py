#!/usr/bin/python3
"""Each file of a backup in turn is removed, and has a bit flipped. `restore` must name it and change nothing, and the next
backup must mend it, but leave a damaged manifest alone until that is deleted. A restore must then keep the volume that it replaces.
"""

from regressions.storage.area import check, main_with_rack
from regressions.storage.backups import PAGES, write


def test(rack):
    folder = rack.root / "backup"
    rack.up()
    rack.fw("volume", "create", "v", "--size", "16MiB")
    rack.fw("run", "--detach", "--name", "service", "--local", "16MiB", "--", "sleep", "600")
    write(rack, 1)
    rack.fw("backup", folder)
    files = sorted(path for path in folder.rglob("*") if path.is_file())
    assert len(files) == 3, files
    for path in files:
        content = bytearray(path.read_bytes())
        content[-5] ^= 1
        for damage in path.unlink, lambda path=path, content=content: path.write_bytes(content):
            damage()
            done = rack.fw("restore", folder, check=False)
            named = path.parent if "secrets" in path.parts else path
            if str(named) not in done.stderr or len(rack.status()["volumes"]) > 1:
                return True, f"without a sound {path}: {done.stdout} {done.stderr}"
        if path.name == "manifest":
            assert str(path) in rack.fw("backup", folder, check=False).stderr and path.read_bytes() == content
            path.unlink()
        rack.fw("backup", folder)
    write(rack, 2)
    said = rack.fw("restore", folder).stdout
    bad = [check(rack.open(name), 0, PAGES, version) for name, version in (("v", 1), ("v@replaced-1", 2))]
    return any(map(any, bad)) or "v@replaced-1" not in said, f"{bad=}: {said}"


main_with_rack(test)
