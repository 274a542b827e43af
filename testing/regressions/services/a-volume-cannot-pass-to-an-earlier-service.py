# id: upgrade-4 at 0ef09670
"""A file that gives the second service's volume to the first must be applied, or be refused with nothing changed.

CONTROL=1 passes the volume the other way, from the first service to the second."""

from harness import CONTROL, main, need
from tenant_files import FileRack, service


def test():
    with FileRack() as rack:

        def apply(owner):
            services = (service(name, more="volumes = { data = 'data' }" * (name == owner)) for name in "ab")
            rack.write("[volume.data]\nsize = '64MiB'\n", *services)
            return rack.show("apply", rack.file).returncode

        old, new = "ab" if CONTROL else "ba"
        need(apply(old) == 0, "the first apply")
        statuses, tasks = [apply(new) for _ in range(3)], sorted(rack.running())
        return not {"a", "b"} <= set(tasks), f"three applies of a sound file gave {statuses}, and now {tasks} run"


main(test)
