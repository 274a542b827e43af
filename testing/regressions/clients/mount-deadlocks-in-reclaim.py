#!/usr/bin/python3
# variants: MODE=declared MODE=rack
"""A mount and a large write share a small memory cgroup of the first version. The mount's process needs memory, and waits
for pages that only it can write.

MODE=declared uses `run --volume`, and with MODE=rack the whole rack is in the cgroup. CONTROL=1 sets no limit.
If the write hangs, the script aborts its own FUSE connection, since `sync` hangs on the whole machine until then."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

sys.dont_write_bytecode = True
from harness import CONTROL, FATEWIRE, sh, wait
from regressions.clients.area import main_with_rack

MODE = os.environ.get("MODE")
WRITE = """import os, sys
print(flush=True)
sys.stdin.readline()
with open('m/big', 'wb') as file:
    file.writelines(bytes([n % 251 + 1]) * (1 << 20) for n in range(400))
    os.fsync(file.fileno())"""


def connection_of(pid):
    lines = (line.split() for info in Path(f"/proc/{pid}/fdinfo").iterdir() for line in info.read_text().splitlines())
    return next((words[1] for words in lines if words[0] == "fuse_connection:"), None)


def write(rack, group):
    inside = "sh", "-c", f'echo $$ > {group}/cgroup.procs; exec setpriv --bounding-set -sys_resource "$@"', "sh"
    shape = "--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1
    sh(*(inside if MODE == "rack" else []), FATEWIRE, "up", "--detach", *shape)
    rack.fw("volume", "create", "data", "--size", "1GiB")
    run = [FATEWIRE, "run", "--local", "64MiB", "--name", "job", "--volume", "data:m", "--"] if MODE == "declared" else []
    if not run:
        sh(*inside, FATEWIRE, "volume", "mount", "data", "m", "--name", "job@data")
    writer = subprocess.Popen([*inside, *run, sys.executable, "-c", WRITE], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    writer.stdout.readline()
    if not (connection := connection_of(rack.task("job@data")["pid"])):
        return False, "this kernel does not name FUSE connections, so a hang could not be ended"
    sh("mount", "--mkdir", "-t", "fusectl", "none", "connections")
    writer.stdin.close()
    if not wait(lambda: writer.poll() is not None, 30):
        Path(f"connections/{connection}/abort").write_text("1")
        return True, "the write had not ended after 30 s"
    rack.fw("down")
    return writer.returncode != 0, f"the writer gave {writer.returncode}"


def body(rack):
    own = [line.split(":")[2] for line in Path("/proc/self/cgroup").read_text().split() if ":memory:" in line]
    if not own:
        return False, "this machine has no memory cgroups of the first version"
    group = Path(tempfile.mkdtemp(dir=f"/sys/fs/cgroup/memory{own[0]}"))
    try:
        if not CONTROL:
            (group / "memory.limit_in_bytes").write_text("400M" if MODE == "rack" else "128M")
        return write(rack, group)
    finally:
        (group / "memory.limit_in_bytes").write_text("-1")
        for pid in (group / "cgroup.procs").read_text().split():
            sh("sh", "-c", f"echo {pid} > {group.parent}/cgroup.procs", check=False)
        wait(lambda: sh("rmdir", group, check=False).returncode == 0, 10)


main_with_rack(body)
