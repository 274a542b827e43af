#!/usr/bin/python3
# id: mounts-1
# variants: MODE=outer MODE=same
"""Two nested mounts that are started at the same moment both succeed, and one hides the other.

`strace` delays the inner one between its look at the folder and its attachment. MODE=outer delays the outer one, and
MODE=same gives both one folder. CONTROL=1 mounts them in turn."""

import os
import signal
import subprocess
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness import CONTROL, FATEWIRE, until
from regressions.clients.area import main_with_rack


def body(rack):
    rack.up()
    slow, quick = {"outer": ("m", "m/in"), "same": ("m", "m")}.get(os.environ.get("MODE"), ("m/in", "m"))
    for name in ("slow", "quick"):
        rack.fw("volume", "create", name, "--size", "32MiB")
    delay = ["-e", "trace=move_mount", "-e", "inject=move_mount:delay_enter=600s"]
    late = subprocess.Popen(["strace", "-DfI1", "-o", "trace", *delay, FATEWIRE, "volume", "mount", "slow", slow])
    until("the attachment", lambda: os.path.exists("trace") and "move_mount" in Path("trace").read_text(), 30)
    if not CONTROL:
        rack.mount("quick", quick, "quick")
    os.kill(rack.process("strace"), signal.SIGKILL)
    wanted = {slow: "slow"} if late.wait(30) == 0 else {}
    if not CONTROL or rack.fw("volume", "mount", "quick", quick, check=False).returncode == 0:
        if quick in wanted:
            return True, "both were mounted on one folder"
        wanted[quick] = "quick"
    hidden = [name for path, name in wanted.items() if not os.path.ismount(path)]
    return bool(hidden), f"mounted: {list(wanted.values())}; hidden: {hidden}"


main_with_rack(body)
