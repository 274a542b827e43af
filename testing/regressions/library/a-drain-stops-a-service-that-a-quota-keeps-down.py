# id: library-6 at 0ef09670
"""No task dies of a drain, and a lowered quota takes nothing away. A service with nowhere to go runs on.

A tenant has two services with a volume each, which are four tasks. Its quota is lowered to three, and one service's processor
blade is drained. CONTROL=1 sets the quota to four. A drain that refuses and leaves the service running is fine."""

from harness import CONTROL, Rack, main, say, wait

SERVICE = """[volume.{0}-data]
size = "64MiB"
[service.{0}]
command = ["sleep", "1000"]
local = "32MiB"
fate = "svc"
volumes = {{ {0}-data = "data" }}
ready_timeout = "5s"
"""


def test():
    with Rack("--processors", 3, "--memory", 2, "--storage", 2, "--pipelines", 2) as rack:
        rack.spec("[class.svc]\nrestart = true\n")
        (rack.root / "web.toml").write_text('tenant = "web"\n' + SERVICE.format("a") + SERVICE.format("b"))
        rack("apply", rack.root / "web.toml")
        rack("tenant", "set", "web", "--tasks", 4 if CONTROL else 3)
        processor = rack.task("a")["processor"]
        drain = rack.attempt("drain", processor)
        say("drain ->", drain.returncode, drain.stdout + drain.stderr)
        rack("undrain", processor)
        runs = wait(lambda: all(rack.task(name)["state"] == "running" for name in ("a", "a@a-data")), 8)
        last = rack("logs", "a", "--tenant", "web").split("\n")[-1]
        return not runs, f"the drain gave {drain.returncode}, and the service {'runs' if runs else 'stays down'}: {last!r}"


main(test)
