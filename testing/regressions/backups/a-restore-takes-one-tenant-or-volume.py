"""`restore --only` puts back one volume or one tenant, and leaves other tenants' data and the classes as they are. `--no-start` starts nothing."""

from harness import Rack, expect, main
from harness.disks import connect

VOLUMES = ("shop", "orders"), ("shop", "stock"), ("ci", "orders")


def test():
    with Rack("--processors", 1, "--memory", 2, "--storage", 2) as rack:

        def read_all(new=None):
            found = []
            for tenant, name in VOLUMES:
                disk = connect(rack.export(name, "--tenant", tenant, "--name", "served")[0])
                if new:
                    disk.pwrite(new, 0), disk.flush()
                found.append(bytes(disk.pread(3, 0)).decode())
                disk.shutdown(), rack("stop", "served", "--tenant", tenant)
            return found

        def state():
            return read_all(), [it["name"] for it in rack.rows("tasks") if it["state"] == "running"]

        for tenant, name in VOLUMES:
            rack("volume", "create", name, "--size", "1MiB", "--tenant", tenant)
        rack.spec("[class.service]\nrestart = true\n")
        for tenant in "shop", "ci":
            rack("tenant", "user", tenant, "root")
            rack("run", "--detach", "--local", "16MiB", "--tenant", tenant, "--name", tenant, "--", "sleep", 999)
        saved = rack.root / "saved"
        read_all(b"old"), rack("backup", saved), read_all(b"new")
        rack("stop", "shop"), rack("stop", "ci"), rack.spec("[class.service]\nrestart = false\n")

        done = rack.fw("restore", saved, "--only", "shop/nothing", check=False)
        expect("an unknown volume", (done.returncode, "has no volume nothing" in done.stderr), (1, True))
        rack("restore", saved, "--only", "shop/orders")
        expect("after one volume", state(), (["old", "new", "new"], []))
        rack("restore", saved, "--only", "shop")
        expect("after one tenant", state(), (["old", "old", "new"], ["shop"]))
        rack("run", "--detach", "--local", "16MiB", "--tenant", "ci", "--fate", "service", "--name", "probe", "--", "sleep", 999)
        expect("whether the backup's class has come back", rack.task("probe")["restarts"], False)
        rack("stop", "shop"), rack("stop", "probe"), rack("restore", saved, "--no-start")
        found = state()
        return found != (["old"] * 3, []), f"without a start there is {found}"


main(test)
