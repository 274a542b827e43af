"""While the rack cannot record a container's exit with 0, its manager sees it running, and can still kill it. Afterwards the manager
gets that status, though the container has left threads, a paged child and an `exec` behind."""

import signal

from boxes import Boxes, play
from harness import expect, until

JOB = """
import os, threading, time
child = os.fork()
data = os.urandom(48 << 20)
if not child:
    print("ready", flush=True)
    time.sleep(1000)
threading.Thread(target=lambda: [sum(data[::4096]) for _ in range(10**9)]).start()
while not os.path.exists("/share/go"):
    time.sleep(0.05)
os._exit(0)
"""


def scene(rack):
    boxes = Boxes(rack)
    rack.spec('[class.patient]\nsilence = "5m"\nlast_copy_grace = "5m"\n')
    mate = "--detach", "--name", "mate", "--on", "r0-proc0", "--fate", "patient", "--group", "pair"
    rack("run", "--local", "16MiB", *mate, "--", "sleep", "1000")
    options = {"kept": [], "host": ["--pid=host"], "killed": []}
    for name, own in options.items():
        boxes.start(name, "/usr/bin/python3", "-c", JOB, options=own, group="pair", on="r0-proc1")
        boxes.must("exec", "--detach", name, "sleep", "1000")
    rack.signal(signal.SIGSTOP, "r0-proc0")
    (boxes.share / "go").touch()
    for name in options:
        until(f"the exit of {name}", lambda name=name: boxes.is_exiting(name) or not boxes.is_running(name))
    expect("which are running", [boxes.is_running(name) for name in options], [True] * 3)
    boxes.must("kill", "killed")
    expect("the status of the killed one", boxes.must("wait", "killed"), "137")
    rack.signal(signal.SIGCONT, "r0-proc0")
    for name in "kept", "host":
        expect(f"the end of {name}", (boxes.must("wait", name), boxes.task(name)["state"]), ("0", "exited"))
    expect("the other ends", (boxes.end("killed"), rack.task("mate")["state"]), (("exited", None), "running"))
    return False, "each success waited"


play(scene, "--processors", 2)
