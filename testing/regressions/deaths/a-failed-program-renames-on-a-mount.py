# expected to fail: In its `grace`, a failed program that has opened nothing on a `volume mount` can still rename, remove, truncate or create a file there by its path.
"""Nothing that a program begins after its declaration reaches a mount's next reader. CONTROL=1 has it open a file there first."""

import sys

from harness import CONTROL, PIPED, Rack, finish, main, need

PROGRAM = """
import os, signal, sys, time
signal.signal(signal.SIGTERM, lambda *_: (os.rename("mnt/draft", "mnt/result"), os._exit(0)))
sys.argv[1:] and os.listdir("mnt")
print("up", flush=True)
time.sleep(60)
"""


def test():
    with Rack("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        rack.spec('[class.gentle]\nsignal = "SIGTERM"\ngrace = "10s"\n')
        rack("volume", "create", "data", "--size", "32MiB")
        rack("volume", "mount", "data", rack.path("mnt"))
        (rack.root / "mnt/draft").touch()
        run = "run", "--local", "256MiB", "--group", "pair"
        command = sys.executable, "-c", PROGRAM, *["opens"] * CONTROL
        task = rack.launch(*rack.argv(*run, "--fate", "gentle", "--", *command), cwd=rack.root, **PIPED)
        need(task.stdout.readline() == "up\n", "the task did not start")
        rack.attempt(*run, "--", "sh", "-c", "kill -9 $$")
        need(finish(task, 30)[0] == 123, "the task did not fail")
        return (rack.root / "mnt/result").exists(), "the failed program tried to publish a file by its name"


main(test)
