# id: control-2 at 0ef09670
"""After the controller's log has forgotten a `volume resize`, synced files are read as written, or give an error.

A tenant's file grows a volume, and a synced file fills the new room. Only the controller's logs then go back, as
docs/restoring.md says, and the unchanged file is applied again. No blade loses anything.
MODE=forced loses the command in a forced recovery, and gives it again.
CONTROL=1 leaves the logs alone.
"""
# variants: MODE=forced

import sys

from harness import CONTROL, MODE, Rack, main, need, say, wait
from old_logs import REPLICAS, SMALL, copy_logs, put_logs_back

PAGES = 24000
PROGRAM = f"""
import os, sys
page = lambda n: b"%08d" % n * 512
if sys.argv[1] == "write":
    with open("mnt/file", "wb") as file:
        file.writelines(map(page, range({PAGES})))
        file.flush()
        os.fsync(file.fileno())
else:
    with open("mnt/file", "rb") as file:
        wrong = [got for n in range({PAGES}) if (got := file.read(4096)) != page(n)]
    print(len(wrong), wrong.count(bytes(4096)))
"""


def test():
    with Rack(*SMALL) as rack:

        def size(text):
            (rack.root / "db.toml").write_text(f'tenant = "default"\n[volume.data]\nsize = "{text}"\n')
            if MODE == "forced" and rack.rows("volumes"):
                return rack.attempt("volume", "resize", "data", "--size", text)
            return rack.attempt("apply", rack.root / "db.toml")

        def run(*words):
            return rack.attempt("run", "--local", "256MiB", "--volume", "data:mnt", "--", *words, cwd=rack.root)

        need(not size("64MiB").returncode and not run("touch", "mnt/file").returncode, "no file system")
        if MODE == "forced":
            rack.kill("ctl2")
        else:
            rack("down")
            copy_logs(rack)
            rack.up_again()
        need(not size("128MiB").returncode, "the volume did not grow")
        written = run(sys.executable, "-c", PROGRAM, "write")
        need(not written.returncode, written.stderr)
        if MODE == "forced":
            rack.kill(*REPLICAS)
            if not CONTROL:
                for name in "ctl0", "ctl1":
                    (rack.folder(name) / "raft.redb").unlink()
                rack.force_when_asked()
            rack.start(*REPLICAS)
        else:
            rack("down")
            if not CONTROL:
                put_logs_back(rack)
            rack.up_again(check=False)
        rack.accept_loss()
        wait(lambda: "healthy" in rack.attempt("volume", "list").stdout, 15)
        listed = rack.attempt("volume", "list")
        say(rack.attempt("status").stdout.splitlines()[0], listed.stderr, listed.stdout)
        grown = size("128MiB")
        say(grown.returncode, grown.stdout, grown.stderr)
        read = run(sys.executable, "-c", PROGRAM, "read")
        if read.returncode:
            return False, f"the read failed: {read.stderr.strip()[-300:]}"
        wrong, zeros = map(int, read.stdout.split())
        return wrong, f"{wrong} of a synced file's {PAGES} pages are wrong, {zeros} of them zeros, with no error; the volume is {rack.volume('data')['state']}"


main(test)
