"""A volume that mounts on a full disk must still mount after `volume resize`, at its old size. CONTROL=1 does not resize it."""

import sys

from harness import CONTROL, Rack, main, need, own_mounts, sh

own_mounts()
# It commits until the journal has no hole left, to which a mount on a full disk could not write.
WRITER = """
import os
file = os.open("d/file", os.O_WRONLY | os.O_CREAT)
os.write(file, b"kept")
for nth in range(600):
    os.fchmod(file, 0o600 + nth % 2)
    os.fsync(file)
"""


def test():
    with Rack("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        rack("down")
        sh("mount", "--types=tmpfs", "--options=size=96M", "disk", rack.folder("r0-disk0"))
        rack.up_again()

        def run(option, *command):
            return rack.attempt("run", "--local", "64MiB", *option, "--", *command, cwd=rack.root)

        rack("volume", "create", "data", "--size", "16MiB")
        rack("volume", "create", "filler", "--size", "128MiB")
        need(run(["--volume", "data:d"], sys.executable, "-c", WRITER).returncode == 0, "the file")
        filled = run(["--map", "filler:f"], "dd", "if=/dev/urandom", "of=f", "bs=64k", "conv=notrunc,fsync")
        need("No space" in filled.stderr, "a full disk")
        if not CONTROL:
            rack("volume", "resize", "data", "--size", "16GiB")
        done = run(["--volume", "data:d"], "cat", "d/file")
        return done.stdout != "kept", f"the program gave {done.returncode}: {(done.stdout + done.stderr).strip()}"


main(test)
