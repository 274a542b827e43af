"""A cluster's disks are lost, and it is restored from its backup. One service does not start, as its program is not yet
installed, so the command must be repeated. The nightly backup runs before that. The repeat must still bring the service
back. CONTROL=1 leaves out the nightly backup."""

import shutil

from harness import CONTROL, Rack, main, need


def test():
    with Rack("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        server, saved = rack.root / "server", rack.root / "saved"
        rack.spec("[class.svc]\nrestart = true\n")
        shutil.copy("/bin/sleep", server)
        rack("volume", "create", "data", "--size", "16MiB")
        rack("run", "--detach", "--name", "server", "--fate", "svc", "--local", "16MiB", "--", server, 1000)
        rack("backup", saved)
        rack("down")
        shutil.rmtree(rack.dir / "parts")
        server.unlink()
        rack.up_again()
        need("repeat the command" in rack.attempt("restore", saved).stderr, "the first restore was to fail")
        nightly = None if CONTROL else rack.attempt("backup", saved).returncode
        shutil.copy("/bin/sleep", server)
        said = rack("restore", saved)
        is_back = (rack.task("server") or {}).get("state") == "running"
        return not is_back, f"the nightly backup exited with {nightly}, and the repeat says {said!r}"


main(test)
