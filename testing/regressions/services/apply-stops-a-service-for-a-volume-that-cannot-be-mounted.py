"""`apply` must not stop a service whose replacement names a volume that the rack will refuse to mount.

Promise: "A file with a mistake changes nothing" (docs/apply.md).

To go back to a snapshot, the file names it in `volumes`, though only a clone of one can be mounted. In MODE=exported the file names a
volume that an export has.

CONTROL=1 names a clone that nothing uses."""
# variants: MODE=exported

from harness import CONTROL, MODE, Rack, main, say, wait

FILE = """tenant = "default"
[volume.db]
size = "16MiB"
[service.web]
command = ["sleep", "1000"]
local = "16MiB"
fate = "svc"
volumes = { "%s" = "data" }
ready_timeout = "%s"
"""


def test():
    with Rack("--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        rack.spec("[class.svc]\nrestart = true\n")
        (file := rack.root / "web.toml").write_text(FILE % ("db", "1m"))
        rack("apply", file)
        rack("volume", "snapshot", "db@monday")
        rack("volume", "clone", "db@monday", "trial")
        if MODE and not CONTROL:
            rack.export("trial")
        file.write_text(FILE % (("trial", "1m") if CONTROL else ("trial" if MODE else "db@monday", "3s")))
        done = rack.attempt("apply", file)
        say(done.stderr)
        is_up = wait(lambda: rack.task("web")["state"] == "running" and rack.task("web")["pid"], 3)
        return not is_up, f"apply gave {done.returncode}, and status says: {rack('status').splitlines()[0]}"


main(test)
