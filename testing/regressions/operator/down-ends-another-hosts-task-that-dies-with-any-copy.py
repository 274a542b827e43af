"""`down` does not end a task on another host whose class dies with any copy of its memory.

A task on host a has the built-in class `complete`, and one copy is on host c. CONTROL=1 gives the task the default class.
"""

from harness import CONTROL, SpreadRack, main, need, say, wait

HOSTS = {
    "a": 'controllers = ["ctl0"]\nracks.0 = { switches = 2, processors = 1, memory = 1 }',
    "c": "racks.0 = { memory = 1 }",
}


def test():
    with SpreadRack(HOSTS, head="pipelines = 1") as rack:
        program = "/usr/bin/python3", "-c", "import time; held = b'x' * (64 << 20); print('full', flush=True); time.sleep(600)"
        rack("run", "--detach", "--name", "job", "--local", "24MiB", "--fate", "mirrored" if CONTROL else "complete", "--", *program)
        need(wait(lambda: "full" in rack("logs", "job"), 60), "its remote pages")
        say(rack("what-if", "c").splitlines()[0])
        done = rack["c"].attempt("down")
        wait(lambda: rack.task("job")["state"] != "running", 4)
        task = rack.task("job")
        return task["state"] != "running", f"down gave {done.returncode}, and the task is {task['state']}: {task['cause']}"


main(test)
