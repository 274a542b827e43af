#!/usr/bin/python3
# id: twelfth-1
"""As fifth-1, the volume waits for the operator to choose between a restored copy and a later one. The operator chooses
nothing, and restarts the blade that has the later copy.

The volume must go on waiting, or at least keep the later copy. CONTROL=1 restarts nothing.
"""


from harness import CONTROL, SetUpFailed, say
from regressions.storage.area import check, main_with_rack
from regressions.storage.backups import PAGES, restore_before_a_move

OLD, NEW = "r0-disk0", "r0-disk1"


def test(rack):
    restore_before_a_move(rack, OLD, NEW)

    # The blade with the later copy joins before any switch opens the volume.
    rack.start("ctl0", "ctl1", "ctl2")
    rack.start(NEW)
    rack.up_and_accept()
    if not rack.wait(lambda: rack.volume("v")["state"] == "healthy" or rack.has_forked("v")):
        raise SetUpFailed(f"the volume neither serves nor asks: {rack.volume('v')}")
    if not CONTROL:
        say(rack.fw("restart", NEW, check=False).stderr.strip() or f"{NEW} was restarted")
    if not rack.wait(lambda: rack.volume("v")["state"] == "healthy", 3):
        rack.wait(lambda: rack.fw("volume", "choose", "v", NEW))
    rack.healthy("v")
    failed, wrong = check(rack.open("v"), 0, PAGES, 2)
    return bool(failed or wrong), f"of {PAGES} flushed pages, {len(wrong)} are old and {len(failed)} failed"


main_with_rack(test)
