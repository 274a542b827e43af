"""`restore --only TENANT` must end the credentials that an accepted loss had revoked, as a whole restore does.

The cluster is rebuilt on empty disks with its old secret. MODE=volume restores one volume, and CONTROL=1 the whole backup."""
# id: ops-11 at 27a980e6
# variants: MODE=volume

import shutil

from harness import CONTROL, MODE, Rack, main, need, sh

SHAPE = "--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 1
REPLICAS = "ctl0", "ctl1", "ctl2"


def test():
    with Rack(*SHAPE) as rack:
        rack("credentials", "--tenant", "ann", "--out", key := rack.root / "ann.key")
        works = lambda: rack.attempt("export", "data", env=rack.env | {"FATEWIRE_CREDENTIALS": str(key)}).returncode == 0
        rack("volume", "create", "data", "--size", "8MiB", "--tenant", "ann")
        rack("down")
        for name in REPLICAS:
            sh("cp", "-a", rack.folder(name), rack.root / name)
        rack.up_again()
        rack("credentials", "--tenant", "ann", "--revoke")
        rack("down")
        for name in REPLICAS:
            shutil.rmtree(rack.folder(name))
            sh("cp", "-a", rack.root / name, rack.folder(name))
        need(rack.up_and_accept() and not works(), "a seal that ends the key")
        rack("backup", rack.root / "saved")

        rack("down")
        shutil.rmtree(rack.dir / "parts")
        rack.up_again()
        rack("restore", rack.root / "saved", *(() if CONTROL else ("--only", "ann/data" if MODE else "ann")))
        return (is_taken := works()), f"the revoked key exports the restored volume: {is_taken}"


main(test)
