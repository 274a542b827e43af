"""A container borrows above the floor in its `fatewire.local`. Its `fatewire.name` is its task's, by which a drain names it and `stop` ends it."""

from harness import MIB, eventually, expect
from regressions.containers.area import play


def scene(yard, _):
    annotations = yard.annotations
    yard.annotations = lambda **notes: annotations(**notes) | {"fatewire.name": "cache"}
    yard.start("box", "sh", "-c", "held=$(seq 4000000); echo ready; while :; do sleep 0.1; done", local="8MiB..20MiB")
    eventually("its loan", lambda: [yard.task("cache")[it] for it in ("local_floor_bytes", "loan_bytes")], [8 * MIB, 12 * MIB])
    drained = yard.rack.json("drain", yard.task("cache")["processor"])
    expect("what the drain names", [it["name"] for it in drained["still_running"]], ["cache"])
    yard.rack("stop", "cache")
    yard.await_end("cache", "exited")


play(scene)
