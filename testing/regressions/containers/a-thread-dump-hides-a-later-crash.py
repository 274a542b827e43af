# id: use-3 at 0ef09670
"""A container that the kernel kills for lack of memory has crashed, even if it once got SIGQUIT and went on, as a JVM does.

After the SIGQUIT the container runs for 35 s, which is longer than the managers' usual time to stop. Then it fills a tmpfs past its
memory limit. Its group's other task must fail. CONTROL=1 sends SIGUSR1 in place of SIGQUIT."""

import time

from boxes import Boxes, play
from harness import CONTROL, need, until

SERVER = """
import os, signal, time
for number in signal.SIGQUIT, signal.SIGUSR1:
    signal.signal(number, lambda *_: print("a dump of the threads"))
print("ready")
while not os.path.exists("/share/grow"):
    time.sleep(0.1)
with open("/scratch/file", "wb", buffering=0) as file:
    while True:
        file.write(b"x" * 65536)
"""


def scene(rack):
    boxes = Boxes(rack)
    boxes.start("mate", "sh", "-c", "echo ready; exec sleep 1000", group="pair")
    limits = "--memory=128m", "--memory-swap=128m", "--tmpfs=/scratch:size=256m"
    boxes.start("server", "/usr/bin/python3", "-uc", SERVER, options=limits, group="pair")
    boxes.must("kill", "--signal", "USR1" if CONTROL else "QUIT", "server")
    time.sleep(35)
    need(boxes.is_running("server") and "a dump" in boxes.logs("server"), "the server did not go on")
    (boxes.share / "grow").touch()
    until("the kernel's kill", lambda: not boxes.is_running("server"))
    need(boxes.inspect("server")["State"]["ExitCode"] == 137, f"it was not killed: {boxes.logs('server')}")
    server, mate = boxes.end("server"), boxes.end("mate", 5)
    return mate[0] != "failed", f"after the kernel killed the server, its task was {server} and its mate's {mate}"


play(scene)
