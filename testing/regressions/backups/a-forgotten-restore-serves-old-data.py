# id: cases-3 at 0ef09670
# expected to fail: After the log has forgotten a `restore`, the `healthy` volume gives its earlier data in place of flushed writes.
"""After the log forgets a restore, a flushed write is read or gives an error (O2). CONTROL=1 leaves the logs alone."""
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
        put_back(rack, "early", REPLICAS)
    rack.up_again()
    if not rack.wait(lambda: rack.volume("v")["state"] == "healthy", 15):
        return False, "the volume has stopped"
    old = reads(rack, 2)
    return old, f"v is healthy; it reads as before the restore: {old}; as last flushed: {reads(rack, 3)}"

main_with_rack(test, 100)
