"""A rack that is filled until it refuses a region can still rebuild any one blade, also if some regions have three copies.

Four memory blades of 1 GiB take regions of 32 MiB, with two and three copies in turn, until one is refused. Then a blade dies.
CONTROL=1 gives every region two copies.

Promise: "A rack with three or more blades of a kind keeps room to rebuild one, and refuses what would eat into it" (docs/operations.md).

Cause (read): `Ring::reserve` (crates/core/control-state/src/place.rs:156) assumes that a dead blade's extent may go to any blade but its
one mirror. With three copies on four blades it has one place, and `rebuild_target_for` fills that with extents that had a choice.
`capacity` foresees it, but `region create` does not ask.
"""
# id: size-3 at 27a980e6
# expected to fail: A rack with classes of two and of three copies takes regions that leave no room to rebuild a blade, so some stay degraded.

from harness import CONTROL, Rack, main, need, wait


def test():
    with Rack("--processors", 1, "--memory", 4, "--storage", 2, "--pipelines", 4, "--blade-size", "1GiB") as rack:

        def create(number):
            options = ["--fate", "three"] if number % 2 and not CONTROL else []
            return rack.attempt("region", "create", f"r{number}", "--size", "32MiB", *options).returncode == 0

        def degraded():
            return [it["name"] for it in rack.rows("regions") if it["state"] != "healthy"]

        rack.spec('[class.three]\nextends = "mirrored"\nreplicas = 3\n')
        need(not all(map(create, range(100))), "no region was refused")
        rack.kill("r0-mem0")
        need(wait(lambda: rack.part("r0-mem0")["state"] == "dead", 10), "the blade was not declared dead")
        wait(lambda: not degraded(), 15)
        return degraded(), f"these regions still lack a copy: {degraded()}"


main(test)
