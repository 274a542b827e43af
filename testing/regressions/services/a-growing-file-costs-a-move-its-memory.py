"""A service reads a file of its host, to which another program appends. A move must keep its memory, or be refused. CONTROL=1 appends nothing."""
# expected to fail: If another program changes the size of a host's file that a service has open, a move may fail after its pause has begun, and the service starts again with empty memory.
# one way: a movable service is always traced

from harness import CONTROL, Rack, main, own_network, until
from moves.servers import CLASS, use_criu

PROGRAM = "import signal; kept = open('grown'); print('ready'); signal.pause()"


def test():
    with Rack("--processors", 2, "--memory", 2, "--pipelines", 1) as rack:
        rack.spec(CLASS)
        (rack.root / "grown").touch()
        rack("run", "--detach", "--name", "reader", "--fate", "svc", "--local", "16MiB", "--", "/usr/bin/python3", "-uc", PROGRAM, cwd=rack.root)
        until("its first line", lambda: "ready" in rack("logs", "reader"))
        if not CONTROL:
            rack.launch("bash", "-c", "while echo >> grown; do sleep 0.005; done", cwd=rack.root)
        said = rack.attempt("move", "reader").stderr
        return "empty memory" in said, f"`move` said {said!r}"


use_criu()
own_network()
main(test)
