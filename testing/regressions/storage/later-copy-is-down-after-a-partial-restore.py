#!/usr/bin/python3
# id: fifth-1b
"""As fifth-1, but the blade with the later copy is down while the restored volume opens. Nothing can show that, so the
volume serves the backup. It must stop when that blade returns, and must keep the later copy.
CONTROL=1 starts that blade first."""


from harness import CONTROL
from regressions.storage.area import check, main_with_rack
from regressions.storage.backups import PAGES, restore_before_a_move

OLD, NEW = "r0-disk0", "r0-disk1"


def test(rack):
    restore_before_a_move(rack, OLD, NEW)

    rack.start("ctl0", "ctl1", "ctl2")
    if not CONTROL:
        rack.start(*(name for name in rack.names() if name != NEW and not name.startswith("ctl")))
        rack.wait(lambda: rack.volume("v")["state"] == "healthy", 15)
    rack.start(NEW)
    rack.up_again()
    if rack.wait(lambda: rack.has_forked("v"), 10):
        rack.fw("volume", "choose", "v", NEW)
    rack.healthy("v")
    failed, wrong = check(rack.open("v"), 0, PAGES, 2)
    return bool(failed or wrong), f"of {PAGES} flushed pages, {len(wrong)} are old and {len(failed)} failed"


main_with_rack(test)
