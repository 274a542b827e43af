"""Opens the folders in which 1f194d9 has left a volume forked.

`forked` is from these steps: version 1 of the pages on r0-disk0; a backup of that blade and the logs; a move to r0-disk1;
version 2; `down`; the restore; a start without r0-disk1; version 3; `down`.

In `forked-degraded`, r0-disk1 is a mirror that was killed before version 1, and is rebuilt in place of the move.
In `forked-crashed`, it is also killed after version 2.
"""

from harness import CONTROL, HERE, SetUpFailed
from regressions.storage.area import sh
from regressions.storage.backups import reads


def loses_a_side(rack, folder):
    sh("tar", "--extract", "--directory", rack.root, "--file", f"{HERE}/{folder}-at-1f194d9.tar.xz")
    rack.up_again()
    rack.wait(lambda: "set aside" in rack.fw("volume", "list").stdout, 5)
    for blade, version in [("r0-disk1", 2), ("r0-disk0", 3)][CONTROL:]:
        chosen = rack.fw("volume", "choose", "v", blade, check=False)
        if not rack.wait(lambda: rack.volume("v")["state"] in ("healthy", "degraded"), 60):
            raise SetUpFailed(f"it does not serve: {rack.volume('v')}")
        if folder == "forked":
            rack.healthy("v")
        if not reads(rack, version):
            return True, f"choosing {blade} says: {(chosen.stdout + chosen.stderr).strip()}"
    return False, "each side that was chosen has its pages"
