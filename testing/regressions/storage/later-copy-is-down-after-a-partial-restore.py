#!/usr/bin/python3
# id: fifth-1b
"""As fifth-1, but the blade with the later copy is down when the restored rack starts. The rack must wait for it, say so, and
serve nothing. The operator then gives it up. The rack must be sealed when it returns, and keep the later copy.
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
        export = rack.attempt("export", "v")
        if f"waits for {NEW}" not in export.stderr or rack.volume("v")["state"] != "unavailable":
            return True, f"the volume is {rack.volume('v')['state']}, and an export says {export.stdout + export.stderr}"
        if f"waits for {NEW}" not in (said := rack("status")) or "fatewire controller proceed" not in said:
            return True, f"status says {said.splitlines()[0]}"
        rack("controller", "proceed")
        rack.healthy("v")
    rack.start(NEW)
    if not rack.up_and_accept():
        return True, "the later blade did not seal the rack"
    if rack.wait(lambda: rack.has_forked("v"), 10):
        rack.fw("volume", "choose", "v", NEW)
    rack.healthy("v")
    failed, wrong = check(rack.open("v"), 0, PAGES, 2)
    return bool(failed or wrong), f"of {PAGES} flushed pages, {len(wrong)} are old and {len(failed)} failed"


main_with_rack(test)
