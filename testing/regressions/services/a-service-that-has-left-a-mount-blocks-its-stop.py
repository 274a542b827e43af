# variants: MODE=opens
"""`apply` gives a service that worked on a mount another folder. The mount can then be stopped, and the service runs on, also after a
crash. With MODE=opens it still opens a file there, and `stop` must refuse. CONTROL=1 never has it work on the mount."""

import os
import signal

from harness import CONTROL, MODE, Rack, expect, main, on_exit, own_mounts, unmount_beneath, until

SERVICE = """tenant = "default"\n[service.db]\nlocal = "16MiB"\nfate = "svc"\nfolder = "{0}"
command = ["sh", "-c", "{1} echo $$ >> starts; exec sleep 1000"]\n"""


def test():
    own_mounts()
    with Rack("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        on_exit(lambda: unmount_beneath(rack.root))
        rack.spec("[class.svc]\nrestart = true\n")

        def starts(folder):
            file = rack.root / folder / "starts"
            return file.read_text().split() if file.exists() else []

        def apply(folder, first=""):
            (rack.root / folder).mkdir(exist_ok=True)
            (rack.root / "db.toml").write_text(SERVICE.format(folder, first))
            rack("apply", rack.root / "db.toml")
            until("the start", lambda: starts(folder))

        rack("volume", "create", "v", "--size", "32MiB")
        rack("volume", "mount", "v", rack.root / "old", "--name", "mount")
        apply("other" if CONTROL else "old")
        apply("new", "echo > ../old/file;" if MODE else "")
        done = rack.attempt("stop", "mount")
        expect(f"a refusal of `stop`, in {done.stderr!r}", bool(done.returncode), bool(MODE))
        expect("the service and its starts", (rack.task("db")["state"], len(starts("new"))), ("running", 1))
        if not MODE:
            os.kill(int(starts("new")[0]), signal.SIGKILL)
            until("its next start", lambda: len(starts("new")) == 2)
        return False, "the service depended on the mount only if it used it"


main(test)
