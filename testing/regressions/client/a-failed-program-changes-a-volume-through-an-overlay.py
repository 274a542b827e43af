"""A program with a grace has failed. It must not change a `volume mount` through an overlay whose upper layer lies there.

CONTROL=1 has it go by the volume's own path."""

import sys

from harness import CONTROL, PIPED, Rack, main, need, own_mounts, sh

PROGRAM = """
import os, signal, sys, time
signal.signal(signal.SIGTERM, lambda *_: sys.exit(os.rename(sys.argv[1] + "/draft", sys.argv[1] + "/published")))
print("ready", flush=True)
time.sleep(600)
"""


def test():
    with Rack("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        rack.spec('[class.soft]\nsignal = "SIGTERM"\ngrace = "10s"\n')
        rack("volume", "create", "data", "--size", "32MiB")
        rack("volume", "mount", "data", rack.root / "mnt", "--name", "m")
        sh("sh", "-ec", "mkdir mnt/upper mnt/work lower view; touch mnt/upper/draft", cwd=rack.root)
        sh("mount", "-t", "overlay", "-o", "lowerdir=lower,upperdir=mnt/upper,workdir=mnt/work", "overlay", "view", cwd=rack.root)

        run = "run", "--fate", "soft", "--group", "site", "--local", "128MiB", "--"
        words = *run, sys.executable, "-c", PROGRAM, "mnt/upper" if CONTROL else "view"
        program = rack.launch(*rack.argv(*words), cwd=rack.root, **PIPED)
        need(program.stdout.readline() == "ready\n", "the program did not start")
        rack.attempt(*run, "sh", "-c", "kill -9 $$")
        need(program.wait(60) == 123, "the program did not fail")
        found = [it.name for it in (rack.root / "mnt/upper").iterdir()]
        return found != ["draft"], f"after the program's failure the volume has {found}"


own_mounts()
main(test)
