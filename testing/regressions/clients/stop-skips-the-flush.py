#!/usr/bin/python3
# id: clients-1
"""`stop` and `down` report success and throw away a mount's cached writes, when its path no longer leads to it.

Each case mounts a volume, writes 8 MiB without fsync, ends the mount in an orderly way, mounts the volume again and
reads the file. A case passes if the file is whole, or if a command reported an error. Name cases as arguments to run
only those. CONTROL=1 leaves each case's trigger out.

  umount   a `run --map` task, started earlier and unrelated to the mount, runs meanwhile (private mounts); umount, stop
  bind     the mount is also bind-mounted elsewhere, as for a container; umount, stop
  lazy     `umount --lazy` while a file is open; stop
  rename   a folder above the mount point is renamed; stop
  nested   something else is mounted inside the volume; stop
  down     the same, and nothing but `fatewire down`
"""

import os
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from harness import CONTROL, FATEWIRE, MIB, say, sh
from regressions.clients.area import main_with_rack

DATA = os.urandom(8 * MIB)


def case(rack, name):
    base = rack.path(name)
    os.mkdir(base)
    path, held, results = f"{base}/a/mnt", [], []
    run = lambda *argv: results.append(sh(*argv, check=False))
    rack.fw("volume", "create", name, "--size", "256MiB")
    if name == "umount":
        sh("mount", "--bind", base, base)
        sh("mount", "--make-private", base)
    rack.mount(name, path, name)
    if name in ("nested", "down") and not CONTROL:
        sh("mount", "--mkdir", "-t", "tmpfs", "inner", f"{path}/inner")
    if name == "umount" and not CONTROL:
        rack.fw("region", "create", "board", "--size", "1MiB")
        rack.fw(
            "run",
            "--detach",
            "--name",
            "other",
            "--local",
            "16MiB",
            "--map",
            f"board:{rack.path('board')}",
            "--",
            "sleep",
            "100",
        )
    if name == "bind" and not CONTROL:
        os.mkdir(f"{base}/bound")
        sh("mount", "--bind", path, f"{base}/bound")
    with open(f"{path}/file", "wb") as file:
        file.write(DATA)
    if name in ("lazy", "nested"):
        held.append(os.fdopen(os.open(f"{path}/file", os.O_RDONLY), "rb"))
    if name == "down":
        with open(f"{path}/more", "wb") as file:
            file.writelines(DATA for _ in range(16))
    if name in ("umount", "bind"):
        run("umount", path)
        time.sleep(1)
    if name == "lazy" and not CONTROL:
        run("umount", "--lazy", path)
    if name == "rename" and not CONTROL:
        os.rename(f"{base}/a", f"{base}/b")
    if name == "down":
        run(FATEWIRE, "down")
        rack.up_again()
    elif rack.task(name)["state"] == "running":
        run(FATEWIRE, "stop", name)
    status = (rack.task(name) or {}).get("exit_status")
    for file in held:
        file.close()
    rack.mount(name, f"{base}/again", name + "-again")
    got = Path(f"{base}/again/file").read_bytes() if os.path.exists(f"{base}/again/file") else None
    what = "whole" if got == DATA else "missing" if got is None else f"wrong ({len(got)} bytes, {got.count(0)} zeros)"
    if name == "down" and what == "whole":
        more = Path(f"{base}/again/more").read_bytes() if os.path.exists(f"{base}/again/more") else b""
        what = "whole" if more == DATA * 16 else f"wrong (the second has {len(more)} bytes of {16 * len(DATA)})"
    rack.fw("stop", name + "-again")
    say(
        f"{name}: commands gave {[r.returncode for r in results]}, the task's status is {status}, the file is {what}",
        *(r.stderr.strip() for r in results),
    )
    return what != "whole" and not any(r.returncode for r in results)


def body(rack):
    rack.up()
    names = sys.argv[1:] or ["umount", "bind", "lazy", "rename", "nested", "down"]
    lost = [name for name in names if case(rack, name)]
    return bool(
        lost
    ), f"written data vanished with every command successful in: {lost}" if lost else "every file was whole"


main_with_rack(body)
