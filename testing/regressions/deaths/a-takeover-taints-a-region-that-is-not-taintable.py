# id: fate-9 at 0ef09670
"""The operator turns `taintable` off for a class while its region is unused, which `fate apply` allows. A writer then crashes, and rightly nothing
is tainted. At the next takeover the region becomes tainted, and a healthy task that uses it is killed.

MODE=restart has `fatewire restart` cause the takeover. With CONTROL=1 the class was never taintable.
"""
import time

from agents import declared, program
from harness import CONTROL, MODE, Rack, main, need, until


def test():
    with Rack("--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        rack.spec(f"[class.table]\ntaintable = {'false' if CONTROL else 'true'}\n")
        rack("region", "create", "table", "--size", "1MiB", "--fate", "table")
        if rack.spec("[class.table]\ntaintable = false\n", check=False).returncode:
            return False, "the change was refused"
        writer = program(rack, "--name", "writer", "--map", "table:table")
        need(writer("w table 0 1") == "1", "the writer could not write")
        writer.tell("c")
        until("the writer's declaration", lambda: declared(rack, "writer"))
        server = program(rack, "--name", "server", "--map", "table:table")
        need(server("r table 0") == "1", "the region does not serve")
        active = rack.part("active")["name"]
        rack("restart", active) if MODE == "restart" else rack.kill(active)
        time.sleep(3)
        region, task = rack.region("table"), rack.task("server")
    return region["state"] != "healthy" or task["state"] != "running", f"after the takeover the region is {region['state']}, and its reader is {task['state']}: {task['cause']}"


main(test)
