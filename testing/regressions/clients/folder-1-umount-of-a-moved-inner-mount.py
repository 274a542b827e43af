#!/usr/bin/python3
# variants: MODE=slave
"""Once an outer mount has been replaced, `umount` of the inner one writes nothing, and its task keeps the volume for ever.

It takes an unrelated task with `--map`. MODE=slave has any process in a namespace of its own instead, like a systemd unit
with PrivateTmp. CONTROL=1 has neither."""

import os
import signal
import subprocess
import sys

sys.dont_write_bytecode = True
from clients_common import *


def body(rack):
    rack.up()
    for name, path in (("outer", "m"), ("inner", "m/in")):
        rack.fw("volume", "create", name, "--size", "32MiB")
        rack.mount(name, path, name)
    rack.fw("region", "create", "board", "--size", "1MiB")
    if not CONTROL:
        wrapper = [FW, "run", "--local", "32MiB", "--map", "board:board", "--"]
        if os.environ.get("MODE") == "slave":
            wrapper = ["unshare", "--mount", "--propagation", "slave"]
        subprocess.Popen([*wrapper, "sh", "-c", "echo; exec sleep 600"], stdout=subprocess.PIPE).stdout.readline()
    os.kill(rack.task("outer")["pid"], signal.SIGKILL)
    until(lambda: rack.fw("volume", "mount", "outer", "m", check=False).returncode == 0, 30, "the new outer mount")

    sh("umount", "m/in")
    ended = until(lambda: rack.task("inner")["state"] != "running", 15)
    return not ended, f"the inner mount's task {'ended' if ended else 'ran on'} after umount"


main(body)
