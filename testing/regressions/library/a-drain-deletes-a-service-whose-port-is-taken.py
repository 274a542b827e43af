# id: library-1 at 0ef09670
# variants: MODE=death MODE=down
"""No task dies of a drain, and a restarting service outlives its processor blade, if a host has room for it.

Two replicas with volumes declare one `port`, and run on two of three hosts. A third service runs on the other host, where
the port is free. One replica's processor blade is drained, or in MODE=death killed. MODE=down runs `down` on each host
in turn, as for an upgrade, and then `up` on all.
CONTROL=1 gives the replicas different ports. A drain that refuses and leaves the service running is fine."""

import sys
import time

from harness import CONTROL, MODE, main, need, wait
from movers import Movers


def server(name, port):
    return (
        f"[volume.{name}-data]\nsize = '64MiB'\n[service.{name}]\nlocal = '32MiB'\nfate = 'svc'\nport = {port}\n"
        f"command = ['{sys.executable}', '-c', '''import pathlib, socket, time\nserver = socket.create_server(('', {port}))\n"
        f"pathlib.Path('data/ready').touch()\ntime.sleep(1000)''']\nvolumes = {{ {name}-data = 'data' }}\n"
        "ready = ['rm', 'data/ready']\nready_timeout = '15s'\n"
    )


def test():
    with Movers() as rack:
        need(rack.apply(server("one", 6379), server("two", 6380 if CONTROL else 6379), server("other", 8080)).returncode == 0, "apply")
        places = rack.places()
        need(len(set(places.values())) == 3, f"the services share hosts: {places}")
        processor = f"{places['two']}-r0-proc0"
        if MODE == "down":
            for host in "abcdabcd":
                rack.show("down", on=host)
            rack.up(*"abcd")
        elif MODE:
            rack[places["two"]].kill(processor)
            time.sleep(3)
            rack[places["two"]].start(processor)
        else:
            rack.show("drain", processor)
            rack("undrain", processor)
        time.sleep(3)
        runs = wait(lambda: {"one", "two"} <= set(rack.places()), 8)
        last = "".join(rack.attempt("logs", name, "--tenant", "web").stdout for name in ("one", "two")).strip().split("\n")[-1]
        return not runs, f"running: {rack.places()}; `status` says {rack('status').splitlines()[0]!r}; the logs end with {last!r}"


main(test)
