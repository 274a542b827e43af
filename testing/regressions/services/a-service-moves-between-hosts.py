"""A Redis moves to another host and back under checked load. A move to a host where its port is taken is refused first.

CONTROL=1 leaves it where it is."""
# one way: a movable service is always traced

import subprocess

from harness import CONTROL, expect, main, until
from harness.namespaces import inside
from harness.spread import SpreadRack
from movable import CLASS, PORT, REDIS, Client, use_criu

SHARES = {
    "a": 'controllers = ["ctl0", "ctl1", "ctl2"]\nracks.0 = { switches = 2, processors = 1, memory = 1 }',
    "b": "racks.0 = { processors = 1, memory = 1 }",
}
SQUATTER = f"import socket, sys; kept = socket.create_server(('', {PORT})); print(flush=True); sys.stdin.read()"


def test():
    with SpreadRack(SHARES) as rack:
        rack.spec(CLASS)
        rack("tenant", "user", "default", "root")
        options = "--name", "cache", "--fate", "svc", "--local", "24MiB", "--on", "a-r0-proc0"
        rack("run", "--detach", *options, "--", *REDIS, "--dir", rack.root)
        until("Redis", lambda: "Ready to accept" in rack("logs", "cache"))
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        with rack.launch(*inside("b"), "/usr/bin/python3", "-c", SQUATTER, **pipes) as squatter:
            squatter.stdout.readline()
            refusal = rack.fw("move", "cache", check=False).stderr
        expect(refusal, f"could not listen on 0.0.0.0:{PORT}" in refusal, True)

        client = Client(8000, list(rack.address.values()), "a")
        for blade in [] if CONTROL else ["b-r0-proc0", "a-r0-proc0"]:
            expect("its new place", rack.json("move", "cache")["to"], blade)
            client.check_all()
        client.close()
        expect("its cold starts", client.cold, 0)
        return client.wrong, f"{client.answers} answers with the gaps {client.gaps}, and wrong ones: {client.wrong[:3]}"


use_criu()
main(test)
