# variants: MODE=later MODE=nested MODE=during
"""Nothing that a program begins after its declaration reaches a mount's next reader, and a bystander still has its grace.

MODE=later mounts the volume after the program's start, and MODE=during in its grace. With MODE=nested it has a mount namespace of its own.
CONTROL=1 has it open a file there first."""

import sys

from harness import CONTROL, MODE, PIPED, Rack, expect, finish, main, need, own_mounts

PROGRAM = """
import os, signal, sys, time
def publish(*_):
    print("grace", flush=True)
    for _ in range(150 if sys.argv[1] == "during" else 1):
        for change in lambda: os.rename("mnt/draft", "mnt/result"), lambda: os.truncate("mnt/draft", 0), lambda: os.rmdir("mnt/empty"):
            try:
                change()
            except OSError:
                time.sleep(0.004)
    os._exit(0)
signal.signal(signal.SIGTERM, publish)
sys.argv[2:] and os.listdir("mnt")
print("up", flush=True)
time.sleep(60)
"""


def test():
    with Rack("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        rack.spec('[class.gentle]\nsignal = "SIGTERM"\ngrace = "10s"\n')
        rack("volume", "create", "data", "--size", "32MiB")
        folder, mode = rack.root / "mnt", MODE if MODE and not CONTROL else ""

        def mount():
            rack("volume", "mount", "data", folder, "--name", "m")

        mount()
        (folder / "draft").write_text("whole"), (folder / "empty").mkdir()
        if mode in ("later", "during"):
            rack("stop", "m")
        run = "run", "--local", "256MiB", "--group", "pair"
        command = *["unshare", "--mount"] * (mode == "nested"), sys.executable, "-c", PROGRAM, mode, *["opens"] * CONTROL
        task = rack.launch(*rack.argv(*run, "--fate", "gentle", "--", *command), cwd=rack.root, **PIPED)
        need(task.stdout.readline() == "up\n", "the task did not start")
        if mode == "later":
            mount()
        rack.attempt(*run, "--", "sh", "-c", "kill -9 $$")
        had_grace = task.stdout.readline() == "grace\n"
        if mode == "during":
            mount()
        need(finish(task, 30)[0] == 123, "the task did not fail")
        expect("what the volume has", sorted(it.name for it in folder.iterdir()), ["draft", "empty", "lost+found"])
        expect("the draft", (folder / "draft").read_text(), "whole")
        expect("a grace", had_grace, mode in ("", "during") and not CONTROL)
        return False, "the failed program changed nothing"


own_mounts()
main(test)
