# id: library-2 at 0ef09670
# variants: MODE=example
"""A tenant's file means the same with either line ending, or is refused before anything changes.

A service's command is a script in a multi-line string, as in examples/tenants. It keeps a synced file in the folder of its
volume. The file is saved with CRLF. MODE=example applies the shipped build-farm.toml, saves it with CRLF, and applies it again.
CONTROL=1 saves the files with LF."""

import os
from pathlib import Path

from harness import CONTROL, MODE, Rack, main, say, until

FILE = """tenant = "web"
[volume.data]
size = "64MiB"
[service.db]
command = ["sh", "-c", '''
store=data
mkdir -p "$store" && echo precious > "$store/rows" && sync -f "$store" && touch confirmed; exec sleep 1000''']
local = "32MiB"
volumes = { data = "data" }
"""


def test():
    with Rack("--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 2) as rack:
        file = rack.root / "tenant.toml"

        def apply(text, ending):
            file.write_bytes(text.replace("\n", ending).encode())
            done = rack.attempt("apply", file)
            say("apply ->", done.returncode, repr(done.stdout + done.stderr))
            return done

        ending = "\n" if CONTROL else "\r\n"
        if MODE == "example":
            rack.spec("[class.builder]\nrestart = true\n")
            text = (Path(os.environ["FATEWIRE_SRC"]) / "examples/tenants/build-farm.toml").read_text()
            apply(text, "\n").check_returncode()
            done = apply(text, ending)
            running = [it["name"] for it in rack.rows("tasks") if it["state"] == "running"]
            return not running, f"the second `apply` gave {done.returncode}, and these run: {running}"
        if apply(FILE, ending).returncode:
            return False, "the file was refused"
        until("the service's sync", (rack.root / "confirmed").exists)
        rack("stop", "db", "--tenant", "web")
        look = ["--tenant", "web", "--local", "16MiB", "--volume", f"data:{rack.root}/look"]
        found = rack.attempt("run", *look, "--", "cat", rack.root / "look/rows").stdout
        folders = [it for it in os.listdir(rack.root) if it.startswith("data")]
        return found != "precious\n", f"the volume holds {found!r}, and the host has the folders {folders}"


main(test)
