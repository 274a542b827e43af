# id: use-8 at 0ef09670
# variants: MODE=run
"""A listening socket that is passed as systemd does it, with LISTEN_FDS and LISTEN_PID, must reach the program.

The runtime is called directly, as from a unit. With MODE=run the program is under `fatewire run`. It checks LISTEN_PID as
sd_listen_fds does. CONTROL=1 uses runc itself, or `env`."""

import json
import socket

from boxes import Boxes, play
from harness import CONTROL, MODE, sh

SERVER = """
import os, socket
if os.environ.get("LISTEN_PID") != str(os.getpid()):
    raise SystemExit(f"no socket: LISTEN_PID is {os.environ.get('LISTEN_PID')} in process {os.getpid()}")
print(socket.socket(fileno=3).accept()[0].recv(9).decode())
"""


def scene(rack):
    boxes, server = Boxes(rack, plain=CONTROL), ["/usr/bin/python3", "-c", SERVER]
    if MODE == "run":
        command = ["env", *server] if CONTROL else rack.argv("--dir", rack.dir, "run", "--local", "32MiB", "--", *server)
    else:
        sh("runc", "spec", cwd=boxes.folder)
        config = json.loads((boxes.folder / "config.json").read_text())
        config["root"]["path"], config["linux"]["cgroupsPath"] = str(boxes.root), boxes.cgroup
        config["process"] |= {"terminal": False, "args": server}
        config["mounts"].append({"destination": "/usr", "source": "/usr", "type": "bind", "options": ["rbind", "ro"]})
        (boxes.folder / "config.json").write_text(json.dumps(config))
        command = [boxes.runtime, "run", "server"]
    with socket.create_server(("127.0.0.1", 0)) as listener, socket.create_connection(listener.getsockname()) as client:
        client.sendall(b"hello")
        activate = f'exec 3<&{listener.fileno()}; LISTEN_FDS=1 LISTEN_PID=$$ exec "$@"'
        status, said = boxes.call("bash", "-c", activate, "-", *command, pass_fds=[listener.fileno()], timeout=20)
    return (status, said) != (0, "hello"), f"the server gave {status}, and said {said!r}"


play(scene)
