# id: upgrade-5 at 0ef09670
"""A drain moves a service whose tenant is within its quota. The service has a cap of 64 MiB, the quota is 100 MiB, and
two other processor blades of the same host are idle. CONTROL=1 has a quota of 128 MiB."""

from harness import CONTROL, main, need
from tenant_files import FileRack, service


def test():
    with FileRack() as rack:
        rack("tenant", "set", "web", "--local", "128MiB" if CONTROL else "100MiB")
        rack.write(service("a", local="64MiB"))
        need(rack.show("apply", rack.file).returncode == 0, "apply")
        blade = rack.running()["a"]["processor"]
        done = rack.show("drain", blade)
        now = rack.running().get("a", {}).get("processor")
        return now in (blade, None), f"the drain of {blade} gave {done.returncode} {done.stderr.strip()!r}; a is on {now}"


main(test)
