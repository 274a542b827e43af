# id: cases-3 at 0ef09670
"""After the log forgets a restore, the rack is sealed, and the later log brings the flushed write back (O2). CONTROL=1 leaves the
logs alone."""
from harness import CONTROL
from regressions.storage.area import main_with_rack
from regressions.storage.backups import REPLICAS, back_up, put_back, reads, write


def test(rack):
    rack.up()
    rack("volume", "create", "v", "--size", "16MiB")
    write(rack, 1)
    rack("backup", rack.path("saved"))
    write(rack, 2)
    rack("down"); back_up(rack, "early", REPLICAS); rack.up_again()
    rack("restore", rack.path("saved"))
    write(rack, 3)
    rack("down")
    if not CONTROL:
        back_up(rack, "late", REPLICAS); put_back(rack, "early", REPLICAS)
        up = rack.attempt("up", "--detach")
        if not (up.returncode and "--accept-loss" in up.stderr and rack.attempt("export", "v").returncode):
            return True, f"v is {rack.volume('v')['state']}, and reads as before the restore: {reads(rack, 2)}"
        rack("down"); put_back(rack, "late", REPLICAS)
    rack.up_again()
    return not reads(rack, 3), "the later log serves the flushed write"

main_with_rack(test, 100)
