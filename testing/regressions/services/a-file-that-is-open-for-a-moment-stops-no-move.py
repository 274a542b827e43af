"""A program has a nameless file open now and then, which cannot move. No move may be refused for that, for its own
files in `/proc`, or for the threads that it keeps starting. CONTROL=1 opens a folder."""
# one way: a movable service is always traced

from harness import CONTROL, Rack, main, own_network, until
from moves.servers import CLASS, use_criu

PROGRAM = """import os, random, threading, time
own = [open(f'/proc/self/{{it}}') for it in ('stat', 'net/tcp')]
def churn():
    while True:
        (thread := threading.Thread(target=int)).start()
        thread.join()
        time.sleep(0.001)
threading.Thread(target=churn).start()
print('ready')
while True:
    time.sleep(random.uniform(0, 0.04))
    kept = os.open('/dev/shm', {})
    time.sleep(random.uniform(0, 0.008))
    os.close(kept)"""


def test():
    with Rack("--processors", 2, "--memory", 2, "--pipelines", 1) as rack:
        rack.spec(CLASS)
        program = "/usr/bin/python3", "-uc", PROGRAM.format("os.O_RDONLY" if CONTROL else "os.O_TMPFILE | os.O_RDWR")
        rack("run", "--detach", "--name", "it", "--fate", "svc", "--local", "16MiB", "--", *program, cwd=rack.root)
        until("its first line", lambda: "ready" in rack("logs", "it"))
        said = "".join(rack.attempt("move", "it").stderr for _ in range(6))
        return said, f"`move` said {said!r}"


use_criu()
own_network()
main(test)
