# id: upgrade-2 at 0ef09670
# variants: MODE=unready MODE=crash
"""A drain moves a service only while all of its tenant's services are ready.

Two services keep one value in memory. Each copies it from the other as it starts, and is ready once it has. So the value
outlives any number of moves, if each begins while the other replica is ready.

  (default)     The two replicas' processor blades are drained at the same time.
  MODE=unready  One drain, given 3 s after the other replica has hung, so that its `ready` command fails.
  MODE=crash    One drain. While it waits for a third service, the other replica crashes, and is still warming up when
                that wait ends.

CONTROL=1 drains one blade after the other, with no fault. A drain that refuses or waits is fine."""

import os
import signal
import socket
import sys
import time

from harness import CONTROL, MODE, PIPED, main, need, say, until, wait
from tenant_files import FileRack, service

REPLICA = """
import os, socket, sys, time
def ask(name):
    with socket.socket(socket.AF_UNIX) as link:
        link.settimeout(1)
        link.connect(name)
        link.sendall(b"?")
        return link.recv(99)
if len(sys.argv) == 2:
    sys.exit(not ask(sys.argv[1]))
me, peer, warming = sys.argv[1:]
time.sleep(float(warming))
try:
    value = ask(peer)
except OSError:
    value = b"nothing"
if os.path.exists(me):
    os.unlink(me)
server = socket.socket(socket.AF_UNIX)
server.bind(me)
server.listen()
while True:
    with server.accept()[0] as link:
        try:
            said = link.recv(99)
            value = value if said in (b"?", b"") else said
            link.sendall(value)
        except OSError:
            pass
"""


def replica(name, peer):
    program, warming = f"{sys.executable} replica.py", 4 if MODE == "crash" else 0.5
    ready = f"ready = ['sh', '-c', '{program} {name}.sock']\nready_timeout = '15s'"
    return service(name, f"exec {program} {name}.sock {peer}.sock {warming}", more=ready)


def test():
    with FileRack(processors=4) as rack:

        def ask(name, word=b"?"):
            try:
                with socket.socket(socket.AF_UNIX) as link:
                    link.settimeout(2)
                    link.connect(rack.path(f"{name}.sock"))
                    link.sendall(word)
                    return link.recv(99)
            except OSError:
                return None

        def drain(task):
            return rack.launch(*rack.argv("drain", task["processor"]), **PIPED)

        (rack.root / "replica.py").write_text(REPLICA)
        (rack.root / "go").touch()
        third = service("third", more="ready = ['test', '-e', 'go']") if MODE == "crash" else ""
        rack.write(replica("a", "b"), replica("b", "a"), third)
        need(rack.show("apply", rack.file).returncode == 0, "apply")
        need([ask(name, b"precious") for name in "ab"] == [b"precious"] * 2, "the replicas took no value")
        for _ in range(1 if MODE else 5):
            tasks = rack.running()
            need(len({it["processor"] for it in tasks.values()}) == len(tasks), "two services share a blade")
            if CONTROL:
                drains = [drain(tasks["a"])]
                drains[0].wait(60)
                drains.append(drain(tasks["b"]))
            elif MODE == "unready":
                os.kill(tasks["b"]["pid"], signal.SIGSTOP)
                time.sleep(3)
                drains = [drain(tasks["a"])]
            elif MODE == "crash":
                (rack.root / "go").unlink()
                os.kill(tasks["third"]["pid"], signal.SIGKILL)
                until("its restart", lambda tasks=tasks: rack.ids().get("third", 0) > tasks["third"]["id"])
                drains = [drain(tasks["a"])]
                time.sleep(1)
                os.kill(tasks["b"]["pid"], signal.SIGKILL)
                until("its restart", lambda tasks=tasks: rack.ids().get("b", 0) > tasks["b"]["id"])
                time.sleep(1)
                (rack.root / "go").touch()
            else:
                drains = [drain(tasks["a"]), drain(tasks["b"])]
            said = [(it.communicate(timeout=80)[0].strip(), it.returncode) for it in drains]
            say(said)
            held = [wait(lambda name=name: ask(name), 15) for name in ("a" if MODE == "unready" else "ab")]
            if b"precious" not in held:
                return True, f"a replica was stopped while the other was not ready, and they now hold {held}; {said}"
            for name in "ab":
                rack("undrain", tasks[name]["processor"])
        return False, "the value outlived the drains"


main(test)
