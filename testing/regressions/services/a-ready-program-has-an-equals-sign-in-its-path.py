"""A `ready` program whose path looks like the setting of a variable must still be run. CONTROL=1 gives it a plain path."""

from harness import CONTROL, Rack, main

FILE = """tenant = "web"
[service.pages]
command = ["sleep", "600"]
local = "16MiB"
ready = ["%s"]
"""


def test():
    with Rack("--processors", 1, "--memory", 2, "--pipelines", 1) as rack:
        check = rack.root / ("check" if CONTROL else "release=2")
        check.write_text("#!/bin/sh\ntouch checked\n")
        check.chmod(0o755)
        (rack.root / "web.toml").write_text(FILE % check)
        rack("apply", rack.root / "web.toml")
        has_run = (rack.root / "checked").exists()
        return not has_run, f"the service is ready, and its check has run: {has_run}"


main(test)
