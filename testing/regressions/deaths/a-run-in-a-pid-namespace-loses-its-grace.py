"""Two `run`s are each pid 1 of their own namespace, as in containers on the host's network. The later one's task fails, and its
program must get its class's SIGTERM. CONTROL=1 starts only that one."""

import sys

from harness import CONTROL, PIPED, PagingRack, finish, main, need

PROGRAM = """
import os, signal, time
signal.signal(signal.SIGTERM, lambda *_: (open("saved", "w"), os._exit(0)))
print("up", flush=True)
time.sleep(60)
"""


def test():
    with PagingRack() as rack:
        rack.spec('[class.gentle]\nsignal = "SIGTERM"\ngrace = "10s"\n')
        apart = "unshare", "--pid", "--kill-child", "--mount-proc"
        for group in ["pair"] if CONTROL else ["other", "pair"]:
            run = rack.argv("run", "--local", "256MiB", "--fate", "gentle", "--group", group)
            task = rack.launch(*apart, *run, "--", sys.executable, "-c", PROGRAM, cwd=rack.root, **PIPED)
            need("up\n" in iter(task.stdout.readline, ""), "the task did not start")
        rack.attempt("run", "--local", "16MiB", "--group", "pair", "--", "sh", "-c", "kill -9 $$")
        need(finish(task, 30)[0] == 123, "the task did not fail")
        is_saved = (rack.root / "saved").exists()
        return not is_saved, f"its handler has run: {is_saved}"


main(test)
