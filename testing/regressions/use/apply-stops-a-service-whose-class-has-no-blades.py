# variants: MODE=disk MODE=dead
"""`apply` leaves a sound service running if its replacement cannot get memory blades. CONTROL=1 gives the rack those blades.

With MODE=disk the file's new class has `second_copy = "disk"`, and the rack has no disk-memory blade. With MODE=dead the class stays as it
is, the command changes, and one of the rack's two memory blades is dead. `--dry-run` passes, `apply` stops the service, and the new one
exits with 125 at each start.

Promise: docs/apply.md, "A service is stopped for a restart only if the new one has a place to start. Otherwise it runs on".

Cause (read): the class's copies are counted only when the new task's private region is made (crates/core/control-state/src/place.rs:393).
Neither crates/fatewire/src/apply/check.rs nor the controller's choice of a place for the replacement looks at memory blades.
"""
# id: use-3 at 27a980e6
# expected to fail: `apply` stops a sound service whose replacement cannot start. `--dry-run` passes.

from file_rack import FileRack
from harness import CONTROL, MODE, main, need, until, wait

IS_DEAD = MODE == "dead"


def service(seconds, fate):
    return f"[service.a]\ncommand = ['sleep', '{seconds}']\nlocal = '32MiB'\nfate = '{fate}'\nready_timeout = '10s'\n"


def test():
    disks = 2 if CONTROL and not IS_DEAD else 0
    with FileRack("--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 2, "--disk-memory", disks) as rack:
        rack.spec("[class.svc]\nrestart = true\n[class.lean]\nrestart = true\nsecond_copy = 'disk'\n")
        rack.write(service(1000, "svc"))
        need(rack.show("apply", rack.file).returncode == 0, "the first apply")
        if IS_DEAD and not CONTROL:
            rack.kill("r0-mem1")
            until("the death", lambda: rack.part("r0-mem1")["state"] == "dead")
            need("a" in rack.running(), "the service survives its blade")
        rack.write(service(2000, "svc") if IS_DEAD else service(1000, "lean"))
        checked, applied = (rack.show("apply", rack.file, *more).returncode for more in (["--dry-run"], []))
        runs = wait(lambda: "a" in rack.running(), 5)
        return not runs, f"--dry-run gave {checked} and apply {applied}, and status says {rack('status').splitlines()[0]!r}"


main(test)
