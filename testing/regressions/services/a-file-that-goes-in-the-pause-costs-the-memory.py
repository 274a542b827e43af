"""A service has a log of its host open, which is rotated once the source of its move is gone. It must keep its memory.
With MODE=owner it has a pipe signal its parent instead. CONTROL=1 does neither."""
# expected to fail: If another program renames, replaces or deletes a moving service's open file on its old host, after the move has checked that, the service starts again with empty memory. So it does if a pipe of its own signals an outside process by `F_SETOWN`. `move` says so.
# loss: the memory of a service
# variants: MODE=owner
# one way: a movable service is always traced

from harness import CONTROL, MODE, Rack, main, own_network, scratch_folder, until
from moves.servers import CLASS, before_restore, use_criu

OWN = "fcntl.fcntl(os.pipe()[0], fcntl.F_SETOWN, os.getppid())" if MODE and not CONTROL else "pass"
PROGRAM = f"import fcntl, os, signal; kept = open('log', 'a'); {OWN}; print('ready'); signal.pause()"


def test():
    folder = scratch_folder()
    if not CONTROL and not MODE:
        before_restore(f"mv {folder}/log {folder}/log.1")
    with Rack("--processors", 2, "--memory", 2, "--pipelines", 1) as rack:
        rack.spec(CLASS)
        rack("run", "--detach", "--name", "it", "--fate", "svc", "--local", "16MiB", "--", "/usr/bin/python3", "-uc", PROGRAM, cwd=folder)
        until("its first line", lambda: "ready" in rack("logs", "it"))
        said = rack.attempt("move", "it").stderr
        return "empty memory" in said, f"`move` said {said!r}"


use_criu()
own_network()
main(test)
