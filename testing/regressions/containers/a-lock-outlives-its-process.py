# id: use-10 at 0ef09670
# variants: MODE=traced
"""Once `wait` has returned, the child's lock on a file that it had mapped must be free, even if the pager was in a call on its memory.

The child exits while its pages are being evicted. CONTROL=1 gives it a cap that it fits."""

from harness import CONTROL, MODE, PagingRack, main, need


def test():
    with PagingRack() as rack:
        environment = rack.env | {"FATEWIRE_GATE": "off" if MODE == "traced" else "auto"}
        parent = rack.run("256MiB" if CONTROL else "32MiB", rack.build("relock.c"), 48, 30, env=environment)
        said = parent.communicate(timeout=90)[0]
        need(parent.returncode == 0, said)
        rounds, held, longest = said.split()[-3:]
        # Natively too, a reader of /proc on a busy machine can keep a dead process's mappings for a moment, but very seldom.
        return int(held) > 1, f"the lock was still held after {held} of {rounds} waits, for up to {longest} ms"


main(test)
