"""The tenant's user cannot enter the working folder of a running service, so the service could not start again. A drain must
leave it running, and say why. Once it can start, the drain moves it and names the task that stays. The drained host can still
take a backup, and passes `doctor`. CONTROL=1 leaves the folder open."""

from harness import CONTROL, expect, main
from tenant_files import FileRack, service


def test():
    with FileRack(2) as rack:
        shop = rack.root / "shop"
        shop.mkdir(0o755)
        rack("tenant", "user", "web", "nobody")
        rack("volume", "create", "data", "--size", "16MiB")
        rack.write(service("cache", more="folder = 'shop'"))
        rack("apply", rack.file)
        first = rack.task("cache")
        rack("run", "--detach", "--name", "leftover", "--on", first["processor"], "--local", "16MiB", "--", "sleep", 1000)
        if not CONTROL:
            shop.chmod(0o700)
            done = rack.show("drain", first["processor"])
            expect("the refusal", (done.returncode, "cannot be entered" in done.stderr, rack.ids()["cache"]), (1, True, first["id"]))
            shop.chmod(0o755)
        done = rack.show("drain", first["processor"])
        expect("the drain", (done.returncode, done.stdout.partition("still runs ")[2].strip()), (0, "leftover of default"))
        rack("stop", "--tenant", "web", "cache")
        rack("drain", ({"r0-proc0", "r0-proc1"} - {first["processor"]}).pop())
        expect("the backup", rack.show("backup", rack.root / "saved").returncode, 0)
        return "drained" in rack.show("doctor").stdout, "`doctor` has run on a drained host"


main(test)
