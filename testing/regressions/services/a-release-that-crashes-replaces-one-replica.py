"""A new release gets ready, and crashes a moment later. `apply` must leave the second replica alone, also when it is repeated.
CONTROL=1 has a release that stays up."""

from harness import CONTROL, main
from tenant_files import FileRack, service

MORE = "min_uptime = '3s'\nready_timeout = '10s'"


def test():
    with FileRack(2) as rack:
        rack.write(service("a", more=MORE), service("b", more=MORE))
        rack("apply", rack.file)
        before, release = rack.ids()["b"], "exec sleep 999" if CONTROL else "sleep 1; kill -KILL $$"
        rack.write(service("a", release, more=MORE), service("b", release, more=MORE))
        statuses = [rack.show("apply", rack.file).returncode for _ in range(2)]
        outcome = statuses, rack.ids().get("b") == before
        return outcome != (([0, 0], False) if CONTROL else ([1, 1], True)), f"the statuses, and whether b is kept: {outcome}"


main(test)
