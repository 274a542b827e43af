"""A JVM moves to another host and back under checked load. A wrong answer, a cold start or any other refusal fails the test outright.
CONTROL=1 leaves it where it is."""
# expected to fail: A move to another host is refused if the program has a file open for just that moment, as a JVM often has its cgroup's. The service runs on, and `move` can be repeated.
# race: the JVM reads that file only now and then
# one way: a movable service is always traced

import json

from harness import CONTROL, main, need
from moves.hosts import NAME, PROCESSORS, MovingRack
from moves.servers import SERVERS


def test():
    with MovingRack() as rack, rack.serving(SERVERS["jvm"](8000), "32MiB") as client:
        home, away = sorted(PROCESSORS, key=lambda it: it != rack.task(NAME)["processor"])
        client.addresses, refusal = [rack.address[home[0]], rack.address[away[0]]], ""
        for blade in [] if CONTROL else [away, home]:
            done = rack.fw("move", NAME, "--json", check=False)
            client.check_all()
            if done.returncode and "/sys/fs/cgroup/" in done.stderr:
                refusal = done.stderr
                break
            need(not done.returncode and json.loads(done.stdout)["to"] == blade, f"it did not move: {done.stderr}")
        need(not client.cold and not client.wrong, f"{client.cold} cold starts, and wrong answers: {client.wrong[:3]}")
        return bool(refusal), f"`move` said {refusal!r}"


main(test)
