# variants: MODE=dead MODE=renamed MODE=drain
"""`apply` leaves a sound service running if its replacement cannot get memory blades, and `--dry-run` says so. CONTROL=1 gives the rack those blades.

The file's new class has `second_copy = "disk"`, and the rack has no disk-memory blade. With MODE=dead the class stays as it
is, the command changes, and one of the rack's two memory blades is dead. With MODE=renamed the service also gets another name.
With MODE=drain a drain would restart it.

Promise: docs/apply.md, a service "is stopped only if the new one has a place to start".
"""
# id: use-3 at 27a980e6

from file_rack import FileRack
from harness import CONTROL, MODE, main, need, until, wait

IS_DEAD = MODE in ("dead", "renamed", "drain")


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
        if MODE == "drain":
            drained = rack.show("drain", rack.task("a")["processor"]).returncode
            return not wait(lambda: "a" in rack.running(), 5), f"the drain gave {drained}"
        text = service(2000, "svc") if IS_DEAD else service(1000, "lean")
        rack.write(text.replace("service.a", "service.b") if MODE == "renamed" else text)
        checked, applied = (rack.show("apply", rack.file, *more).returncode for more in (["--dry-run"], []))
        runs = wait(lambda: {"a", "b"} & set(rack.running()), 5)
        return not runs or checked != applied, f"--dry-run gave {checked} and apply {applied}, and status says {rack('status').splitlines()[0]!r}"


main(test)
