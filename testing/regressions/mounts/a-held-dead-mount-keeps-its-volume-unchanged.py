# variants: MODE=folder MODE=stop
"""The kernel goes on answering a dead mount's mapped pages. So while a process has one, its host refuses the volume to every new
writer and names that process, until `--force`. MODE=folder holds an open folder instead, and MODE=stop ends the mount cleanly.
CONTROL=1 lets go first."""

import mmap
import os
import signal

from harness import CONTROL, MODE, PIPED, Rack, expect, finish, main, own_mounts, until


def test():
    with Rack("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        folder, again = rack.root / "m", rack.root / "again"
        rack("volume", "create", "data", "--size", "32MiB")
        rack("volume", "mount", "data", folder, "--name", "m")
        with (folder / "file").open("w+b", buffering=0) as file:
            file.write(b"one"), os.fsync(file)
            held = os.scandir(folder) if MODE == "folder" else mmap.mmap(file.fileno(), 3)
        rack("stop", "m") if MODE == "stop" else os.kill(rack.task("m")["pid"], signal.SIGKILL)
        until("the mount's end", lambda: not rack.volume("data")["tasks"])
        if CONTROL:
            held.close()
        else:
            # Each mode tries the mount, and one other way to write.
            run = "run", "--local", "16MiB"
            other = {"folder": [*run, "--map", "data:disk", "--", "true"], "stop": ["export", "data"]}
            for words in ["volume", "mount", "data", again], other.get(MODE, [*run, "--volume", "data:own", "--", "true"]):
                status, said = finish(rack.launch(*rack.argv(*words), cwd=rack.root, **PIPED), 30)
                expect(f"a refusal of {words} with the holder, in {said!r}", (status != 0, f"{os.getpid()} (" in said), (True, True))
        rack("volume", "mount", "data", again, *["--force"] * (not CONTROL))
        expect("the file", (again / "file").read_text(), "one")
        return False, "nothing could write unasked"


own_mounts()
main(test)
