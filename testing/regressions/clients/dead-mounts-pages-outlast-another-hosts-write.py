"""A program has mapped a file of a mount on one host. The mount is killed, and another host is to change that file. That must be refused
with the program's name until it has ended, or the program must get the new bytes or SIGBUS.

CONTROL=1 changes the file through the first mount, and kills nothing."""

import os
import signal
from subprocess import PIPE

from harness import CONTROL, main, need, own_mounts, send, sh, until
from harness.spread import SpreadRack

READER = """
import mmap, os, sys
pages = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ)
for _ in sys.stdin:
    print(pages[:3].decode(), flush=True)
"""
# It tells the two texts by their lengths.
FOLDER_READER = """
import os, sys
folder = os.open(os.path.dirname(sys.argv[1]), os.O_RDONLY)
for _ in sys.stdin:
    print("old" if os.stat("file", dir_fd=folder).st_size == 4 else "newer", flush=True)
"""
HELD = os.environ.get("HELD", "page")
SHARES = {
    "a": 'controllers = ["ctl0"]\nracks.0 = { switches = 1, processors = 1, memory = 1, storage = 1 }',
    "b": "racks.0 = { switches = 1, processors = 1, memory = 1, storage = 1 }",
}


def test():
    with SpreadRack(SHARES) as rack:
        first, second = rack.path("first"), rack.path("second")
        mount = lambda host, path: rack[host]("volume", "mount", "data", path, "--name", os.path.basename(path))
        write = lambda path, text: sh("sh", "-ec", f"echo {text} 1<> file; sync -f .", cwd=path)
        rack("volume", "create", "data", "--size", "32MiB")
        mount("a", first)
        write(first, "old")
        code = READER if HELD == "page" else FOLDER_READER
        reader = rack.launch("python3", "-c", code, f"{first}/file", stdin=PIPE, stdout=PIPE, text=True)

        def read():
            print(file=reader.stdin, flush=True)
            return reader.stdout.readline().strip()

        need(read() == "old", f"the {HELD} could not be read")
        if not CONTROL:
            send(rack.task("first")["pid"], signal.SIGKILL)
            until("the mount's failure", lambda: rack.task("first")["state"] == "failed", 10)
            if (done := rack["b"].attempt("volume", "mount", "data", second, "--name", "second")).returncode:
                export = rack["b"].attempt("export", "data")
                reader.kill(), reader.wait()
                mount("b", second), rack("stop", "second")
                return any(f"{reader.pid} (python3)" not in it.stderr for it in (done, export)), f"refusals: {done.stderr} {export.stderr}"
        write(first if CONTROL else second, "newer")
        found = read()
        reader.kill()
        reader.wait()
        rack.attempt("stop", "first" if CONTROL else "second")
        return found == "old", f"the {HELD} shows {found!r}"


own_mounts()
main(test)
