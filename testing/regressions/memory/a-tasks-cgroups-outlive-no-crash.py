"""A task with both limits has cgroups beneath those that it was started in, and one without has none. They go when `run` is killed, also with
its processor blade. If its warden is killed too, they go when the blade starts again."""

import os
import signal

from harness import MIB, cgroup, command_lines, eventually, expect, main, need
from holder import pooled_rack
from limited import delegate, setting, tasks_cgroups

LIMITS = "--memory-max", "64MiB", "--cpu-weight", 300


def test():
    with cgroup("memory") as memory, cgroup("cpu") as cpu:
        groups = [memory] if (memory / "cgroup.type").exists() else [memory, cpu]
        rack = pooled_rack()
        delegate(rack, *groups)
        rack.prefix = list(map(str, rack.wrapper))

        def start(*options):
            run = rack.run("16MiB", "sh", "-c", "echo $$; exec sleep 999", options=options)
            return run, need(run.stdout.readline().strip(), "the task did not start")

        with rack:
            start()
            expect("the cgroups of a task without limits", tasks_cgroups(*groups), [])
            for victims in ["run"], ["run", "blade"], ["warden", "run", "blade"]:
                run, pid = start(*LIMITS)
                found = len(tasks_cgroups(*groups)), setting(pid, "memory"), setting(pid, "cpu"), setting(run.pid, "cpu")
                expect("its cgroups, its limit, its weight and its pager's", found, (len(groups), 64 * MIB, 300, 300))
                warden = int(tasks_cgroups(*groups)[0].name.split("-")[2])
                need(dict(command_lines())[warden][1] == "warden", "the cgroup does not name its warden")
                pids = {"run": run.pid, "blade": rack.pid("r0-proc0"), "warden": warden}
                for victim in victims:
                    os.kill(pids[victim], signal.SIGKILL)
                run.wait()
                if "blade" in victims:
                    eventually("the blade is dead", lambda: rack.part("r0-proc0")["state"] == "dead")
                    rack.start("r0-proc0")
                eventually(f"they have gone after the end of {victims}", lambda: not tasks_cgroups(*groups))
        return False, "no cgroup is left"


main(test)
