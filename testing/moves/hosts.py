"""A rack of five hosts with one movable service. Two hosts run it, and three have the other parts."""

import contextlib
import os
from collections.abc import Iterator

from harness import children, read_proc, until
from harness.cluster import Cluster
from harness.namespaces import is_healthy
from harness.spread import SpreadRack

from moves.client import Client
from moves.servers import CLASS, Server, use_criu

NAME = "cache"
PROCESSORS = "p-r0-proc0", "q-r0-proc0"


def descendants(pid: int | None) -> list[int]:
    with contextlib.suppress(OSError):
        return [it for child in children(pid) for it in (child, *descendants(child))] if pid else []
    return []


class MovingRack(SpreadRack):
    """Clients are on a sixth host, `v`, which no cut touches."""

    def __init__(self, pipelines: int = 1) -> None:
        use_criu()
        shares = {"p": "racks.0 = { processors = 1 }", "q": "racks.0 = { processors = 1 }"}
        for number, host in enumerate("abc"):
            shares[host] = f'controllers = ["ctl{number}"]\nracks.0 = {{ switches = {int(number < 2)}, memory = 1 }}'
        super().__init__(shares, f"pipelines = {pipelines}", later=["v"], home="p")

    def host_of(self, part: str) -> str:
        return "abc"[int(part[3:])] if part.startswith("ctl") else part.partition("-")[0]

    def owner(self, part: str) -> Cluster:
        return self[self.host_of(part)]

    def under(self, part: str, file: str, text: str) -> list[int]:
        """The descendants of a part that have `text` in this file of `/proc`."""
        return [it for it in descendants(self.owner(part).pid(part)) if text in read_proc(it, file)]

    def mend(self) -> None:
        """Starts every part that has died, and waits for health."""

        def is_mended() -> bool:
            for part in (status := self.status())["parts"]:
                if not self.owner(part["name"]).pid(part["name"]):
                    self.owner(part["name"]).start(part["name"], check=False)
            return is_healthy(status)

        until("the rack to be healthy", is_mended, 90)

    @contextlib.contextmanager
    def serving(self, server: Server, local: str) -> Iterator[Client]:
        self.spec(CLASS)
        self("tenant", "user", "default", "root")
        options = "--name", NAME, "--fate", "svc", "--local", local
        self("run", "--detach", *options, "--", *server.command(self.root), cwd=self.root, env={"PATH": os.environ["PATH"]})
        with contextlib.closing(Client(server, [self.address[it] for it in "pq"], "v")) as client:
            yield client
        self.attempt("stop", NAME, "--timeout", "0s")
