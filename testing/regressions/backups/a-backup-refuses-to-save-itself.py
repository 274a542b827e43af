"""A backup into a folder on one of the volumes that it saves is refused, since it would hold itself and be lost with the rack.

Another cluster may save itself there. CONTROL=1 puts the folder beside the mount."""

from harness import CONTROL, Rack, main, own_mounts


def test():
    with Rack() as rack, Rack() as other:
        rack("volume", "create", "srv", "--size", "64MiB")
        rack("volume", "mount", "srv", rack.root / "srv", "--name", "door")
        folder = rack.root / ("saved" if CONTROL else "srv/new/saved")
        own, foreign = rack.attempt("backup", folder), other.attempt("backup", rack.root / "srv/other")
        is_refused = own.returncode != 0 and "volume srv" in own.stderr and not folder.exists()
        is_wrong = is_refused == bool(CONTROL) or foreign.returncode != 0
        return is_wrong, f"its own backup gave {own.returncode} {own.stderr!r}, the other's {foreign.returncode} {foreign.stderr!r}"


own_mounts()
main(test)
