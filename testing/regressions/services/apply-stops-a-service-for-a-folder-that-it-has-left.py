# variants: MODE=declared
"""`apply` stops a service only if the new one can start (docs/apply.md).

A service works on a mounted volume. Its file then gives it another folder, the mount is stopped and the volume is
deleted. With MODE=declared the volume is kept, and the service declares it at another path. The next `apply` must
start the new service. CONTROL=1 never has the service work on the mount."""

import os
import signal

from harness import CONTROL, MODE, Rack, main, on_exit, own_mounts, unmount_beneath, until, wait

SERVICE = """tenant = "default"\n[service.db]\nlocal = "16MiB"\nfate = "svc"\nfolder = "{0}"
command = ["sh", "-c", "echo {1} >> starts; exec sleep 1000"]\n{2}"""


def test():
    own_mounts()
    with Rack("--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        on_exit(lambda: unmount_beneath(rack.root))
        rack.spec("[class.svc]\nrestart = true\n")

        def apply(folder, release, more=""):
            (rack.root / "db.toml").write_text(SERVICE.format(folder, release, more))
            return rack.fw("apply", rack.root / "db.toml", check=release < 3, timeout=60)

        for folder in "old", "new":
            (rack.root / folder).mkdir()
        rack("volume", "create", "v", "--size", "64MiB")
        rack("volume", "mount", "v", rack.root / "old", "--name", "mount")
        apply("new" if CONTROL else "old", 1)
        wait((rack.root / ("new" if CONTROL else "old") / "starts").exists)
        apply("new", 2)
        os.kill(rack.task("mount")["pid"], signal.SIGTERM)
        until("the mount's end", lambda: rack.task("mount")["state"] != "running")
        if MODE == "declared":
            done = apply("new", 3, 'volumes = { v = "data" }\n[volume.v]\nsize = "64MiB"\n')
        else:
            rack("volume", "delete", "v")
            done = apply("new", 3)
        runs = done.returncode == 0 and any((it["name"], it["state"]) == ("db", "running") for it in rack.rows("tasks"))
        return not runs, f"`apply` gave {done.returncode}: {done.stderr.strip()!r}"


main(test)
