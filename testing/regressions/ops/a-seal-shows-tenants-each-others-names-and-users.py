"""A tenant's `events` must not name other tenants or their Unix users, also after a seal. CONTROL=1 keeps the logs."""
# id: ops-10 at 27a980e6

import shutil

from harness import CONTROL, Rack, main, need, sh

SHAPE = "--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 1
REPLICAS = "ctl0", "ctl1", "ctl2"


def test():
    with Rack(*SHAPE) as rack:
        rack("tenant", "user", "rival", "daemon")
        rack("down")
        for name in REPLICAS:
            sh("cp", "-a", rack.folder(name), rack.root / name)
        rack.up_again()
        rack("volume", "create", "data", "--size", "8MiB")
        rack("down")
        for name in () if CONTROL else REPLICAS:
            shutil.rmtree(rack.folder(name))
            sh("cp", "-a", rack.root / name, rack.folder(name))
        need(rack.up_and_accept() != CONTROL, "the seal")
        rack("credentials", "--tenant", "ann", "--out", key := rack.root / "ann.key")
        events = rack("events", env=rack.env | {"FATEWIRE_CREDENTIALS": str(key)})
        seen = [line for line in events.splitlines() if "rival" in line]
        return seen, f"tenant ann reads {seen}"


main(test)
