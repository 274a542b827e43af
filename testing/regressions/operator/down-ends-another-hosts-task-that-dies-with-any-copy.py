"""`down` must not end a task on another host without saying so.

Promise: "If tasks on other hosts need this host's parts, only its processor blades stop" (`fatewire down --help`).

A task on host a has the built-in class `complete`, so it dies with any copy of its memory. One copy is on host c. `what-if c` names
the task, and `restart` would refuse. But `down` on c exits with 0, and the task fails.

Cause (read): `needs` (crates/fatewire/src/launch/spare.rs) looks only for a last copy, and does not ask `what-if`.

CONTROL=1 gives the task the default class."""
# expected to fail: `down` on one host exits with 0 and ends other hosts' tasks whose class dies with any copy.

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
