"""A container belongs to the tenant in its runtime's FATEWIRE_TENANT, which an annotation may repeat but not change."""

from harness import expect
from regressions.containers.area import play


def scene(yard, _):
    def run(name, **notes):
        bundle = yard.bundle(name, "true", **notes)
        return yard.call("env", "FATEWIRE_TENANT=shop", yard.runtime, "run", "-b", bundle, name)[0]

    expect("the statuses", [run("plain"), run("same", tenant="shop"), run("other", tenant="default")], [0, 0, 1])
    expect("the tenants", [yard.task(it).get("tenant") for it in ("plain", "same", "other")], ["shop", "shop", None])


play(scene)
