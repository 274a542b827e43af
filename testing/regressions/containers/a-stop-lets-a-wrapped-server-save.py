"""At `fatewire stop`, a server below a container's first process has the time to save, and the stop does not wait out its timeout.

The first process is a shell or a wrapper without a handler, a shell with a trap, one whose trap signals its own group, one in the
host's pid namespace, and an init that takes its signals with `sigwait`."""

from boxes import Boxes, play
from harness import expect, until

SERVER = """
import pathlib, signal, sys, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
print("ready", flush=True)
signal.sigwait([signal.SIGTERM])
time.sleep(1)
pathlib.Path(f"/share/{sys.argv[1]}.saved").touch()
"""
INIT = """
import signal, subprocess, sys
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
server = subprocess.Popen(["/usr/bin/python3", "/share/server.py", "init"])
signal.sigwait([signal.SIGTERM])
sys.exit(server.wait() + 4)
"""
WRAPPER = """
import subprocess
subprocess.call(["/usr/bin/python3", "/share/server.py", "python"])
open("/share/python.next", "w")
"""
RESET = """trap 'trap - TERM; kill 0; wait; sleep 0.5; touch /share/reset.saved; exit 6' TERM
sleep 1000 & echo ready; wait"""


def scene(rack):
    boxes = Boxes(rack)
    (boxes.share / "server.py").write_text(SERVER)
    script = "/usr/bin/python3 /share/server.py $0; touch /share/$0.next"
    for name, command, options, status in [
        ("bare", ["sh", "-c", script, "bare"], [], 137),
        ("trap", ["sh", "-c", f"trap 'exit 3' TERM; {script}", "trap"], [], 3),
        ("bash", ["bash", "-c", script, "bash"], [], 137),
        ("python", ["/usr/bin/python3", "-c", WRAPPER], [], 137),
        ("reset", ["bash", "-c", RESET], [], 6),
        ("init", ["/usr/bin/python3", "-c", INIT], [], 4),
        ("host", ["sh", "-c", f"trap 'exit 5' TERM; {script}", "host"], ["--pid=host"], 5),
    ]:
        boxes.start(name, *command, options=options)
        rack("stop", boxes.inspect(name)["Id"], "--timeout", "30s")
        until("the container to end", lambda name=name: not boxes.is_running(name))
        files = [path.suffix for path in boxes.share.glob(f"{name}.*")]
        found = files, boxes.inspect(name)["State"]["ExitCode"], boxes.end(name)
        expect(f"the files, status and end of {name}", found, ([".saved"], status, ("exited", None)))
    return False, "each server saved"


play(scene)
