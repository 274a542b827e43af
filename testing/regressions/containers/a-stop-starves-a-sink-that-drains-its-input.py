"""A container's init is a shell that runs `producer | sink`. At `fatewire stop` the producer ends at once, and the sink reads to
the end of its input and then saves, as log shippers do. CONTROL=1 has the sink save without reading."""

from boxes import Boxes, play
from harness import CONTROL

SINK = """
import signal, sys
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
first = sys.stdin.readline()
print("ready", flush=True)
signal.sigwait([signal.SIGTERM])
open("/share/saved", "w").write(first + ("" if sys.argv[1:] else sys.stdin.read()))
"""
SCRIPT = '(echo record; exec sleep 1000) | /usr/bin/python3 -c "$@"; touch /share/went-on'


def scene(rack):
    boxes = Boxes(rack)
    boxes.start("box", "/bin/sh", "-c", SCRIPT, "sh", SINK, *(["at-once"] if CONTROL else []))
    stop = rack.attempt("stop", boxes.inspect("box")["Id"], "--timeout", "8s")
    saved = boxes.share / "saved"
    is_saved, went_on = saved.exists() and saved.read_text() == "record\n", (boxes.share / "went-on").exists()
    return went_on or not is_saved, f"the sink has saved: {is_saved}; the script went on: {went_on}; `stop` gave {stop.returncode} {stop.stderr.strip()}"


play(scene)
