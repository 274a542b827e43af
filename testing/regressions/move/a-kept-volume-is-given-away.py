"""A service with a long name and a long-named `--volume` moves, while another job keeps trying to mount that volume. It must never get it.

CONTROL=1 uses short names."""
# id: move-14 at 27a980e6
# one way: a movable service is always traced

import threading

from harness import CONTROL, Rack, main, own_network, say, until, wait
from moves.servers import CLASS, use_criu

PROGRAM = """import os, time
kept = os.open('data/file', os.O_RDWR | os.O_CREAT)
os.write(kept, b'mine')
print('started')
while os.pread(kept, 4, 0) == b'mine':
    time.sleep(0.05)
print('it reads', os.pread(kept, 4, 0))
time.sleep(1000)
"""


def test():
    with Rack("--processors", 3, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        rack.spec(CLASS)
        name, volume = ("s" * (5 if CONTROL else 70), "v" * (5 if CONTROL else 70))
        rack("volume", "create", volume, "--size", "32MiB")
        options = "--name", name, "--fate", "svc", "--local", "24MiB", "--volume", f"{volume}:{rack.root}/data"
        rack("run", "--detach", *options, "--", "/usr/bin/python3", "-uc", PROGRAM, cwd=rack.root)
        until("its start", lambda: "started" in rack("logs", name))
        is_done, taken = threading.Event(), []

        def intrude(number):
            job = "run", "--local", "16MiB", "--volume", f"{volume}:{rack.root}/other{number}", "--", "sh", "-c", f"printf else 1<> other{number}/file"
            while not is_done.is_set():
                if rack.attempt(*job, cwd=rack.root).returncode == 0:
                    taken.append(number)

        threads = [threading.Thread(target=intrude, args=[it]) for it in range(3)]
        [it.start() for it in threads]
        for _ in range(15):
            moved = rack.attempt("move", name)
            say(moved.returncode, (moved.stdout + moved.stderr).strip().replace(name, "it"))
            if taken:
                break
        is_done.set()
        [it.join() for it in threads]
        wait(lambda: "reads" in rack("logs", name), 2)
        return taken, f"other jobs wrote the volume {len(taken)} times, and the service's log is {[it[-90:] for it in rack('logs', name).splitlines()]}"


use_criu()
own_network()
main(test)
