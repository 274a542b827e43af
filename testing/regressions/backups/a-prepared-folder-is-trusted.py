# id: backup-7 at 0ef09670
"""Only the owner can read a backup, and `backup` deletes nothing outside its folder.

MODE=read (the default): the folder and its `fatewire-chunks` exist already, open to all, as another user or a copy without
modes would leave them. After root's backup, the user `nobody` reads a tenant's data.
MODE=link: `fatewire-chunks` is a link to a folder with other files, as if moved to a larger disk. `backup` deletes them.
CONTROL=1: the folder exists, open to all, and is empty.
"""
# variants: MODE=link

import os
from pathlib import Path

from harness import CONTROL, MODE
from regressions.storage.area import main_with_rack, sh
from regressions.storage.backups import write


def test(rack):
    saved, other = rack.root / "saved", rack.root / "other"
    os.umask(0o022)
    rack.root.chmod(0o755)
    rack.up()
    rack("volume", "create", "v", "--size", "16MiB")
    write(rack, 1)
    saved.mkdir()
    other.mkdir(0o700)
    Path(other, "notes.txt").write_text("not the backup's")
    if not CONTROL and MODE == "link":
        Path(saved, "fatewire-chunks").symlink_to(other)
    elif not CONTROL:
        Path(saved, "fatewire-chunks").mkdir()
    if not CONTROL:
        sh("chown", "-hR", "nobody", saved)

    done = rack.attempt("backup", saved)
    as_nobody = "setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"
    readable = sh(*as_nobody, "grep", "-rls", "PAGE0000000000V", ".", cwd=saved, check=False).stdout.split()
    is_deleted = not Path(other, "notes.txt").exists()
    return readable or is_deleted, (
        f"backup exits with {done.returncode}; files in which nobody finds the tenant's data: {len(readable)}; "
        f"root's file outside the backup was deleted: {is_deleted}"
    )


main_with_rack(test, 100)
