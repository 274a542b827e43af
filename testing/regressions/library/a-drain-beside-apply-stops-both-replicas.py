# id: library-12 at 0ef09670
"""A drain moves a service only while all of its tenant's services are ready.

Two replicas take a second to stop and a second to start. `apply` restarts the first, and 0.3 s later the second's processor
blade is drained. CONTROL=1 drains after `apply` has returned. A command that refuses or waits is fine."""

import time

from harness import CONTROL, PIPED, Rack, main, need, say

SERVICE = """[service.{0}]
command = ["sh", "-c", "trap 'rm {0}.serves; sleep 1; exit' TERM; sleep 1; touch {0}.serves; while :; do sleep 0.05; done"]
local = "32MiB"
fate = "svc"
ready = ["test", "-e", "{0}.serves"]
environment = {{ RELEASE = "{1}" }}
"""


def test():
    with Rack("--processors", 3, "--memory", 2, "--pipelines", 2) as rack:
        file = rack.root / "web.toml"
        rack.spec("[class.svc]\nrestart = true\n")
        file.write_text('tenant = "web"\n' + SERVICE.format("a", 1) + SERVICE.format("b", 1))
        rack("apply", file)
        need(rack.task("a")["processor"] != (processor := rack.task("b")["processor"]), "the replicas share a blade")
        file.write_text('tenant = "web"\n' + SERVICE.format("a", 2) + SERVICE.format("b", 1))
        commands = [rack.launch(*rack.argv("apply", file), **PIPED)]
        commands[0].wait(30) if CONTROL else time.sleep(0.3)
        commands.append(rack.launch(*rack.argv("drain", processor), **PIPED))
        down, end = 0, time.monotonic() + 60
        while any(it.poll() is None for it in commands) and time.monotonic() < end:
            down += 0.05 * (not list(rack.root.glob("*.serves")))
            time.sleep(0.05)
        say([(it.communicate(timeout=5)[0].strip(), it.returncode) for it in commands])
        return down > 0.2, f"neither replica served for {down:.1f} s"


main(test)
