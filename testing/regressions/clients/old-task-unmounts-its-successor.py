#!/usr/bin/python3
# id: clients-2
"""After `umount PATH && fatewire volume mount OTHER PATH`, the first mount's task unmounts the second.

Files that are then written and fsynced go to the folder beneath, and not to the volume. The script swaps two volumes on
one folder twenty times. CONTROL=1 waits for the old task to end before each mount."""

import os
import sys
import time

sys.dont_write_bytecode = True
from harness import CONTROL, say, sh, until
from regressions.clients.area import main_with_rack


def body(rack):
    rack.up()
    path, rounds, bare = rack.path("mnt"), 20, 0
    for volume in "ab":
        rack.fw("volume", "create", volume, "--size", "64MiB")
        rack.mount(volume, path, "format-" + volume)
        rack.fw("stop", "format-" + volume)
    for n in range(rounds):
        rack.mount("a", path, f"a{n}")
        time.sleep(0.1 + n * 0.005)
        sh("umount", path)
        if CONTROL:
            until("the old task to end", lambda n=n: rack.task(f"a{n}")["state"] != "running", 5)
        second = rack.fw("volume", "mount", "b", path, "--name", f"b{n}", check=False)
        time.sleep(0.4)
        if second.returncode:
            say(f"round {n}: the mount was refused: {second.stderr.strip()}")
            continue
        try:
            with open(f"{path}/file{n}", "w") as file:
                file.write("kept")
                file.flush()
                os.fsync(file.fileno())
            error = None
        except OSError as failure:
            error = failure.strerror
        if error or not os.path.ismount(path):
            bare += 1
            say(
                f"round {n}: `volume mount` succeeded; mounted now: {os.path.ismount(path)}; write and fsync gave {error or 'success'};",
                f"its task is {rack.task(f'b{n}')['state']}",
            )
        rack.fw("stop", f"b{n}")
    return (
        bool(bare),
        f"the new mount vanished in {bare} of {rounds} rounds, and {len(os.listdir(path))} fsynced files lie in the folder beneath"
        if bare
        else f"the new mount stayed in all {rounds} rounds",
    )


main_with_rack(body)
