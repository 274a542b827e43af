"""A container's init is a wrapper with no handler for SIGTERM. It starts a helper, and reads its server's output from a pipe. At
`fatewire stop` the helper ends at once, and the server logs 100 KiB and then saves. CONTROL=1 starts no helper."""

from boxes import Boxes, play
from harness import CONTROL

SERVER = """
import signal, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
print("ready", flush=True)
signal.sigwait([signal.SIGTERM])
time.sleep(0.5)
try:
    print("saving..." * 11500, flush=True)
finally:
    open("/share/saved", "w").close()
"""
WRAPPER = """
import subprocess, sys
sys.argv[2:] and subprocess.Popen(["sleep", "1000"])
for line in subprocess.Popen([sys.executable, "-c", sys.argv[1]], stdout=subprocess.PIPE, text=True).stdout:
    print("server:", line[:40], flush=True)
"""


def scene(rack):
    boxes = Boxes(rack)
    boxes.start("box", "/usr/bin/python3", "-c", WRAPPER, SERVER, *([] if CONTROL else ["helper"]))
    stop = rack.attempt("stop", boxes.inspect("box")["Id"], "--timeout", "15s")
    is_saved = (boxes.share / "saved").exists()
    return not is_saved, f"the server has saved: {is_saved}; `stop` gave {stop.returncode} {stop.stderr.strip()}"


play(scene)
