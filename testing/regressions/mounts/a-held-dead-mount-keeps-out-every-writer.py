"""While a process has a file of a dead mount mapped, neither an ordinary user nor the library may write its volume on that host.
Both may once the process has let go. CONTROL=1 lets go first."""

import mmap
import os
import shutil
import signal

from harness import CONTROL, FATEWIRE, NOBODY, expect, sh, until
from regressions.clients.area import LIBRARY_TASK, main_with_rack


def body(rack):
    rack.root.chmod(0o755)
    rack.up(processors=1, pipelines=1)
    rack("volume", "create", "data", "--size", "32MiB")
    rack("region", "create", "output", "--size", "1MiB")
    rack("credentials", "--tenant", "default", "--out", "key")
    os.mkdir("own")
    os.chown("key", NOBODY, NOBODY), os.chown("own", NOBODY, NOBODY)
    shutil.copy(FATEWIRE, "fatewire")
    user = {"user": NOBODY, "group": NOBODY, "env": os.environ | {"FATEWIRE_CREDENTIALS": rack.path("key")}}
    writers = [lambda: sh("./fatewire", "export", "data", "--socket", "own/nbd", check=False, **user), lambda: sh(LIBRARY_TASK, "map-data")]
    rack.mount("data", rack.path("m"), "m")
    with open("m/file", "w+b", buffering=0) as file:
        file.write(b"one"), os.fsync(file)
        held, holder = mmap.mmap(file.fileno(), 3), f"{os.getpid()} ("
    if CONTROL:
        held.close()
    os.kill(rack.task("m")["pid"], signal.SIGKILL)
    until("the mount's end", lambda: not rack.volume("data")["tasks"])
    for write in [] if CONTROL else writers:
        said = (done := write()).stdout + done.stderr
        expect(f"a refusal with the holder, in {said!r}", holder in said, True)
    held.close()
    expect("the library's map", writers[1]().stdout.split()[0], "Ok(())")
    expect("the export's status", writers[0]().returncode, 0)
    return False, "nothing could write beside the mapping"


main_with_rack(body)
