#!/usr/bin/python3
# id: third-3
# variants: END=stop END=kill
"""A program's namespace has a folder of a volume bound on the volume's own path, as systemd's BindPaths does.

After `umount` on the host the bind must go on working, and after END=stop it must give errors. It is removed, so the
program writes to the folder beneath. With END=kill the bind is read-only, and the mount fails and is replaced. The
program can then read and write the whole volume. CONTROL=1 leaves the host's mount alone."""

import os
import signal
import subprocess
import sys

sys.dont_write_bytecode = True
from harness import CONTROL, SetUpFailed, sh, until, wait
from regressions.clients.area import main_with_rack

END = os.environ.get("END", "umount")


def body(rack):
    rack.up()
    rack.fw("volume", "create", "data", "--size", "32MiB")
    rack.mount("data", "m", "m")
    sh("sh", "-ec", "mkdir m/public; echo secret > m/private; sync -f m")
    bind = f"mount --bind -o {'ro' if END == 'kill' else 'rw'} m/public m"
    script = f"{bind} || exit; echo; read go; cat m/private; echo saved > m/file"
    argv = "unshare", "--mount", "--propagation", "slave", "sh", "-c", script
    program = subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    if not program.stdout.readline():
        raise SetUpFailed("the bind failed")
    if CONTROL:
        pass
    elif END == "kill":
        os.kill(rack.task("m")["pid"], signal.SIGKILL)
        until("the failure", lambda: rack.task("m")["state"] == "failed", 10)
        until("the new mount", lambda: rack.fw("volume", "mount", "data", "m", check=False).returncode == 0, 20)
    elif END == "stop":
        rack.fw("stop", "m")
    else:
        sh("umount", "m")
        wait(lambda: rack.task("m")["state"] != "running", 5)
    seen, is_astray = program.communicate("\n", timeout=20)[0], os.path.exists("m/file")
    return bool(seen) or is_astray, f"outside its folder, the program read {seen!r}; it wrote there: {is_astray}"


main_with_rack(body)
