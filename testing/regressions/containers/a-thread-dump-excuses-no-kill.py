"""A container has gone on after SIGQUIT, as a JVM does. Its manager's later SIGKILL is still a crash, and fails its group.

CONTROL=1 sends SIGUSR1 in place of SIGQUIT."""

from boxes import Boxes, play
from harness import CONTROL, until


def scene(rack):
    boxes = Boxes(rack)
    rack("run", "--local", "16MiB", "--detach", "--name", "mate", "--group", "pair", "--", "sleep", "1000")
    boxes.start("server", "sh", "-c", "trap 'echo dump' QUIT USR1; echo ready; while :; do sleep 0.05; done", group="pair")
    boxes.must("kill", "--signal", "USR1" if CONTROL else "QUIT", "server")
    until("the dump", lambda: "dump" in boxes.logs("server"))
    boxes.must("kill", "server")
    states = boxes.end("server", 30)[0], rack.task("mate")["state"]
    return states != ("failed", "failed"), f"the server and its mate are {states}"


play(scene)
