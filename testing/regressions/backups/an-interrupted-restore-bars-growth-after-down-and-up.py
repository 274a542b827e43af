"""A volume can grow although a restore was interrupted and then repeated. No log has gone back.

CONTROL=1 leaves out `down` and `up`.
"""

from harness import CONTROL, PIPED, need
from regressions.storage.area import fill, main_with_rack


def test(rack):
    rack.up()
    rack("volume", "create", "v", "--size", "64MiB")
    handle = rack.open("v")
    fill(handle, 0, 16384)
    handle.shutdown()
    rack("stop", rack.last_export)
    rack("backup", rack.path("saved"))
    rack("volume", "create", "other", "--size", "16MiB")
    rack("fabric", "--latency", "30ms")  # Only widens the window.
    first = rack.launch(*rack.argv("restore", rack.path("saved")), **PIPED)
    is_filling = lambda: any(it["tenant"] == "fatewire.backup" and it["tasks"] for it in rack.rows("volumes"))
    need(rack.wait(is_filling, 30, 0.005), "the restore filled no volume")
    first.kill()
    first.wait()
    rack("fabric", "--clear")
    if not CONTROL:
        rack("down")
        rack.up_again()
    rack("restore", rack.path("saved"))
    rack.wait(lambda: "forgotten extents" in rack("volume", "prune"), 3)
    done = rack.attempt("volume", "resize", "other", "--size", "32MiB")
    return done.returncode, (done.stdout + done.stderr).strip()


main_with_rack(test, 100)
