# variants: MODE=socket MODE=terminal
"""A container's init is a wrapper with no handler for SIGTERM. It starts a helper, and reads its server's output from a pipe. At
`fatewire stop` the helper ends at once, and the server logs 100 KiB and then saves. A MODE replaces the pipe, and logs ten times as much. CONTROL=1 starts no helper."""

from boxes import Boxes, play
from harness import CONTROL, MODE

SERVER = """
import signal, sys, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
print("ready", flush=True)
signal.sigwait([signal.SIGTERM])
time.sleep(0.5)
try:
    print("saving..." * (115000 if sys.argv[1] else 11500), flush=True)
finally:
    open("/share/saved", "w").close()
"""
WRAPPER = """
import os, socket, subprocess, sys
sys.argv[3:] and subprocess.Popen(["sleep", "1000"])
make = {"": os.pipe, "socket": lambda: [end.detach() for end in socket.socketpair()], "terminal": os.openpty}
mine, its = make[sys.argv[2]]()
subprocess.Popen([sys.executable, "-c", sys.argv[1], sys.argv[2]], stdout=its)
os.close(its)
for line in open(mine):
    print("server:", line[:40], flush=True)
"""


def scene(rack):
    boxes = Boxes(rack)
    boxes.start("box", "/usr/bin/python3", "-c", WRAPPER, SERVER, MODE or "", *([] if CONTROL else ["helper"]))
    stop = rack.attempt("stop", boxes.inspect("box")["Id"], "--timeout", "15s")
    is_saved = (boxes.share / "saved").exists()
    return not is_saved, f"the server has saved: {is_saved}; `stop` gave {stop.returncode} {stop.stderr.strip()}"


play(scene)
