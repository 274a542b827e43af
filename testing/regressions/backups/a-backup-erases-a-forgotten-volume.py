# id: cases-4 at 0ef09670
"""A backup under a log that went back does not erase the backup of a volume that the log forgot (O33). CONTROL=1 skips that backup."""
from harness import CONTROL
from regressions.storage.area import main_with_rack
from regressions.storage.backups import REPLICAS, back_up, put_back, reads, write


def test(rack):
    saved = rack.path("saved")
    rack.up()
    rack("volume", "create", "other", "--size", "1MiB")
    rack("down"); back_up(rack, "early", REPLICAS); rack.up_again()
    rack("volume", "create", "v", "--size", "16MiB")
    write(rack, 1)
    rack("backup", saved)
    rack("down"); put_back(rack, "early", REPLICAS); rack.up_and_accept()
    status = None if CONTROL else rack.attempt("backup", saved).returncode
    rack("restore", saved)
    is_back = bool(rack.named("volumes", "v")) and reads(rack, 1)
    return not is_back, f"the nightly backup exits with {status}; the restore brings v back: {is_back}"

main_with_rack(test, 100)
