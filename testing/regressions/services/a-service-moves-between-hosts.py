"""A Redis moves to another host and back under checked load. A move to a host where its port is taken is refused first.

MODE names another server. CONTROL=1 leaves it where it is."""
# variants: MODE=memcached MODE=nginx MODE=jvm
# one way: a movable service is always traced

import subprocess

from harness import CONTROL, MODE, expect, main
from harness.namespaces import inside
from moves.hosts import NAME, PROCESSORS, MovingRack
from moves.servers import PORT, SERVERS

SQUATTER = f"import socket, sys; kept = socket.create_server(('', {PORT})); print(flush=True); sys.stdin.read()"


def test():
    with MovingRack() as rack, rack.serving(SERVERS[MODE or "redis"](8000), "32MiB") as client:
        home, away = sorted(PROCESSORS, key=lambda it: it != rack.task(NAME)["processor"])
        client.addresses, pipes = [rack.address[home[0]]], {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        with rack.launch(*inside(away[0]), "/usr/bin/python3", "-c", SQUATTER, **pipes) as squatter:
            squatter.stdout.readline()
            refusal = rack.fw("move", NAME, check=False).stderr
        expect(refusal, "could not listen on" in refusal, True)
        client.addresses.append(rack.address[away[0]])
        for blade in [] if CONTROL else [away, home]:
            expect("its new place", rack.json("move", NAME)["to"], blade)
            client.check_all()
        expect("its cold starts", client.cold, 0)
        return client.wrong, f"{client.answers} answers, and wrong ones: {client.wrong[:3]}"


main(test)
