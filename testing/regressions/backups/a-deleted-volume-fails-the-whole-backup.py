# id: backup-4 at 0ef09670
"""One tenant's `volume delete` does not fail the backup of everyone else's volumes.

Tenant ci deletes its scratch clone once the backup has taken its first snapshot.
CONTROL=1 deletes it before the backup.
"""

import os

from harness import CONTROL, PIPED
from regressions.storage.area import main_with_rack


def test(rack):
    def has_begun():
        return backup.poll() is not None or any(it["tenant"] == "fatewire.backup" for it in rack.rows("volumes"))

    rack.up(storage=3)
    for number in range(40):
        rack("volume", "create", f"v{number}", "--size", "16MiB", "--tenant", "ann")
    rack("volume", "create", "base", "--size", "16MiB", "--tenant", "ci")
    rack("volume", "clone", "base", "job", "--tenant", "ci")
    if CONTROL:
        rack("volume", "delete", "job", "--tenant", "ci")
    backup = rack.launch(*rack.argv("backup", rack.path("saved")), **PIPED)
    if not CONTROL:
        rack.wait(has_begun, 20, 0.005)
        rack.attempt("volume", "delete", "job", "--tenant", "ci")
    said = backup.communicate(timeout=80)[0].strip()
    has_manifest = os.path.exists(rack.path("saved/manifest"))
    return backup.returncode != 0, f"backup exits with {backup.returncode}: {said}; there is a manifest: {has_manifest}"


main_with_rack(test, 110)
