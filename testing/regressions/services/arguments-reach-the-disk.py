"""No file in the cluster's folder has a service's arguments in plain text, while it runs or after `down`. The service inherits no
descriptor of them either. CONTROL=1 starts no service."""

from harness import CONTROL, Rack, expect, main, until

SECRET = "password-of-the-service"


def test():
    with Rack("--processors", 1, "--memory", 2, "--storage", 1, "--pipelines", 1) as rack:

        def leaks():
            files = [it for folder in ("services", "logs") for it in (rack.dir / folder).rglob("*") if it.is_file()]
            return [it.name for it in files if SECRET.encode() in it.read_bytes()]

        if not CONTROL:
            script = "ls -l /proc/$$/fd; echo listed; sleep 1000"
            rack("run", "--detach", "--name", "s", "--local", "16MiB", "--", "sh", "-c", script, SECRET)
            until("its output", lambda: "listed" in rack("logs", "s"))
            expect("an inherited descriptor", "workload" in rack("logs", "s"), False)
        found = leaks()
        rack("down")
        return found or leaks(), f"the arguments are in {found}, and after `down` in {leaks()}"


main(test)
