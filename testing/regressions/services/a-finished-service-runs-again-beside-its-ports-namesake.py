"""A program that ends cleanly is not started again (docs/services.md).

Two tenants declare port 7000, each for its own address. One's service is changed by `apply`, listens for 12 s, and
ends with 0. CONTROL=1 gives the other tenant another port."""

import sys
import time

from harness import CONTROL, Rack, main, need, wait

PROGRAM = """import socket, sys, time
server = socket.create_server((sys.argv[1], 7000))
print(sys.argv[2], file=open(sys.argv[1], "a"), flush=True)
time.sleep(int(sys.argv[2]))
"""


def test():
    with Rack("--processors", 2, "--memory", 2, "--storage", 1, "--pipelines", 1) as rack:
        rack.spec("[class.svc]\nrestart = true\n")
        (rack.root / "serve.py").write_text(PROGRAM)

        def apply(tenant, address, seconds, port=7000):
            rack("tenant", "user", tenant, "root")
            (rack.root / "file.toml").write_text(
                f'tenant = "{tenant}"\n[service.s]\nlocal = "32MiB"\nfate = "svc"\nport = {port}\n'
                f'command = ["{sys.executable}", "serve.py", "{address}", "{seconds}"]\n'
            )
            rack("apply", rack.root / "file.toml")

        def runs():
            file = rack.root / "127.0.0.3"
            return file.read_text().split().count("12") if file.exists() else 0

        apply("alice", "127.0.0.2", 1000, 7001 if CONTROL else 7000)
        apply("bob", "127.0.0.3", 1000)
        apply("bob", "127.0.0.3", 12)
        need(wait(runs), "the changed service to listen")
        time.sleep(12)
        wait(lambda: runs() > 1, 8)
        return runs() > 1, f"the program ran {runs()} times"


main(test)
