#!/usr/bin/env python3
"""A container's init is a wrapper with no handler for SIGTERM, which reads its server's output from a pipe. At `fatewire stop`
the server logs 100 KiB and then saves. CONTROL=1 logs one line."""

from boxes import Boxes, play
from harness import CONTROL

SERVER = f"""
import signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
print("ready", flush=True)
signal.sigwait([signal.SIGTERM])
try:
    print("saving..." * {1 if CONTROL else 11500}, flush=True)
finally:
    open("/share/saved", "w").close()
"""
WRAPPER = """
import subprocess, sys
for line in subprocess.Popen([sys.executable, "-c", sys.argv[1]], stdout=subprocess.PIPE, text=True).stdout:
    print("server:", line[:40], flush=True)
"""


def scene(rack):
    boxes = Boxes(rack)
    boxes.start("box", "/usr/bin/python3", "-c", WRAPPER, SERVER)
    stop = rack.attempt("stop", boxes.inspect("box")["Id"], "--timeout", "8s")
    is_saved = (boxes.share / "saved").exists()
    return not is_saved, f"the server has {'' if is_saved else 'not '}saved, and `stop` gave {stop.returncode} {stop.stderr.strip()}"


play(scene)
