# variants: MODE=signal MODE=umount MODE=tenant
"""A service appends to a file on a mount by its path, and the mount is stopped. Nothing may reach the folder beneath.

`stop` must refuse and name the service, and so must `umount`, with MODE=umount. MODE=signal sends the mount SIGTERM, which must fail
the service. With MODE=tenant the service is another tenant's, and keeps no mount from stopping. CONTROL=1 stops the service first."""

import os
import signal

from harness import CONTROL, MODE, Rack, eventually, expect, main, own_mounts, sh, until

SERVICE = "while :; do echo x >> mnt/log; echo >> rounds; sleep 0.02; done"


def test():
    with Rack("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        folder, rounds, tenant = rack.root / "mnt", rack.root / "rounds", ["--tenant", "other"] * (MODE == "tenant")
        folder.mkdir()
        beneath = os.open(folder, os.O_RDONLY)
        rack("volume", "create", "data", "--size", "32MiB")
        rack("volume", "mount", "data", folder, "--name", "m")
        rack("run", *tenant, "--detach", "--name", "writer", "--local", "16MiB", "--", "sh", "-c", SERVICE, cwd=rack.root)
        until("a write", rounds.exists)
        if CONTROL:
            rack("stop", *tenant, "writer")
        if MODE == "signal":
            os.kill(rack.task("m")["pid"], signal.SIGTERM)
            until("the mount's end", lambda: rack.task("m")["state"] != "running")
        else:
            done = sh("umount", folder, check=False) if MODE == "umount" else rack.attempt("stop", "m")
        before = rounds.stat().st_size
        until("more writes", lambda: rounds.stat().st_size > before + 2 or rack.task("writer")["state"] != "running")
        if found := os.listdir(beneath):
            return True, f"the folder beneath the mount has {found}"
        if MODE == "signal" and not CONTROL:
            eventually("the service's failure", lambda: rack.task("writer")["state"] == "failed")
        elif MODE == "tenant":
            expect("the status of `stop`", done.returncode, 0)
        elif not CONTROL:
            expect("a refusal with its cause", ("busy" if MODE else "first stop writer") in done.stderr, True)
            rack("stop", "writer"), rack("stop", "m")
            expect("a mount after both have stopped", os.path.ismount(folder), False)
        return False, "the folder beneath is empty"


own_mounts()
main(test)
