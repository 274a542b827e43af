#!/usr/bin/python3
# id: nest-2
"""A program has a mount namespace of its own, and works in a tmpfs that somebody has mounted inside a volume.

Once the volume's mount has been replaced, its `../file` lands on the tmpfs. CONTROL=1 replaces nothing."""

import os
import signal
import subprocess
import sys

sys.dont_write_bytecode = True
from harness import CONTROL, sh, until
from regressions.clients.area import main_with_rack


def body(rack):
    rack.up()
    rack.fw("volume", "create", "data", "--size", "32MiB")
    rack.mount("data", "m", "m")
    sh("mount", "--mkdir", "-t", "tmpfs", "inner", "m/in")
    argv = "unshare", "--mount", "--propagation", "slave", "sh", "-c", "cd m/in; echo; read go; touch ../above"
    shell = subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    shell.stdout.readline()
    if not CONTROL:
        os.kill(rack.task("m")["pid"], signal.SIGKILL)
        until("the new mount", lambda: rack.fw("volume", "mount", "data", "m", check=False).returncode == 0, 30)
    shell.communicate(b"go\n")
    return os.path.exists("m/in/above"), f"touch gave {shell.returncode}, and the tmpfs has {os.listdir('m/in')}"


main_with_rack(body)
