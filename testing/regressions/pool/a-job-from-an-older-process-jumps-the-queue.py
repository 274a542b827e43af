"""A script prepares its input and then executes `run --queue`, after three other jobs of its tenant have queued. It must start after them.
CONTROL=1 has the script start `run` as a child.

The promise (docs/pool.md): "a tenant's jobs start in order".
"""
# id: pool-6 at 27a980e6

import subprocess
import time

from harness import CONTROL, main, until
from pooled import pooled_rack


def test():
    with pooled_rack("200MiB") as rack:
        log, runs = rack.root / "log", []

        def start(name, *prefix):
            words = rack.argv("run", "--local", "8MiB..", "--queue", "150MiB", "--name", name, "--", "sh", "-c", f"echo {name} >> {log}; cat")
            runs.append(rack.launch(*prefix, *words, stdin=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True))

        start("last", "sh", "-c", 'read line; "$@"; :' if CONTROL else 'read line; exec "$@"', "-")
        for name in "first", "second", "third":
            time.sleep(0.3)
            start(name)
            until(name, lambda name=name: rack.task(name))
        print(file=runs[0].stdin, flush=True)
        until("the last job", lambda: rack.task("last"))
        time.sleep(1)
        for run in runs:
            run.stdin.close()
        until("all to end", lambda: all(run.poll() is not None for run in runs))
        order = log.read_text().split()
        return order != ["first", "second", "third", "last"], f"the jobs started in the order {order}"


main(test)
